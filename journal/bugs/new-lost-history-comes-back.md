# Ticks that were given up or lost come back into the record

**Found by** a model, as tester `founding`. In each case `verify` could pass a record that `replay` did not give.

| how it showed | cause | fix | test in `test_log_returns.py` |
|---|---|---|---|
| A node that `stop --without` had given up returned to the stopped run. The run became unreadable, or `resume` saved that node's blocks | The repair took tails and the log from it before it was cut, cut it while the run was open there, and then took its old log for the newest | A disk with an older setup is no source. The node leaves the run before it takes a setup. An older generation's log never describes the run | `test_a_node_that_was_given_up_keeps_its_ticks_from_a_stopped_run` |
| With one member retired and one restored, a holder's blocks from lost samples were saved | The founding did not count as lossy | It does unless two members have their own logs, or all three have own or torn ones | `test_a_holder_drops_what_it_computed_after_the_backups_of_the_members` |
| The same after an extension whose two members lost their disks | The repair's copies of the older end elected a leader, so nothing was founded or cut | `resume` founds the log anew, as lossy, if only the run's end vouches for the log, or if a holder is past the end of a finished run | `test_a_holder_drops_what_it_computed_in_an_extension_whose_logs_are_lost[finished]` |

**Open.** The last, if the older end is a `stop` (`[stopped]`), or if that holder is away at the `resume`. A stopped run's holders are always ahead, so that shows nothing.
Keeping the repair from admitting the copies was tried, and did not help, since they elect a leader among themselves.
The second, if no member is silent and the backups are admitted before the command comes (`[retired]`): nothing then remembers that they were copies.

**Cost.** The repair copies nothing from a disk that missed a founding and cannot be written. More foundings cut the holders' logs.
