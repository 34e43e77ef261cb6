# Ticks that were given up or lost come back into the record

**Found by** a model, as tester `founding`. In each case `verify` could pass a record that `replay` did not give.

| how it showed | cause | fix | test in `test_log_returns.py` |
|---|---|---|---|
| A node that `stop --without` had given up returned to the stopped run. The run became unreadable, or `resume` saved that node's blocks | The repair took tails and the log from it before it was cut, cut it while the run was open there, and then took its old log for the newest | A disk with an older setup is no source. The node leaves the run before it takes a setup. An older generation's log never describes the run | `test_a_node_that_was_given_up_keeps_its_ticks_from_a_stopped_run` |
| With one member retired and one restored, a holder's blocks from lost samples were saved | The founding did not count as lossy | It does unless two members have their own logs, or all three have own or torn ones | `test_a_holder_drops_what_it_computed_after_the_backups_of_the_members` |
| The same after an extension whose two members lost their disks | The repair's copies of the older end elected a leader, so nothing was founded or cut | `resume` founds the log anew, as lossy, if only the run's end vouches for the log, or if a holder is past the end of a finished run | `test_a_holder_drops_what_it_computed_in_an_extension_whose_logs_are_lost[finished]` |

## The routes that those fixes missed

The last bug remained if the older end was a `stop`, or if the holder was away at the `resume`. The second remained if the backups were admitted before the command came. On a local run only the sensor's own module was checked.

- **Cause.** Each fix guessed from the logs whether entries had been given up, and logs that have been admitted remember nothing.
- **Fix.** The holders' ticks are compared with [the horizon](../../docs/internals/founding.md#ticks-from-a-lost-history) of the log's sealed marks. A `resume` that cannot hear every node founds the log anew, and the absent one makes that comparison when it returns.
  Frames, shipments and files of another generation are dropped, since a node that was only cut off still has the lost history in memory. That part has no test of its own.
- **Tests.** `[retired]` and `[stopped]` of the two above, `test_a_holder_that_is_away_at_the_resume_drops_a_lost_extension`, `test_resume_refuses_what_a_module_took_in_until_a_stop_gives_that_up` and `test_a_local_run_refuses_spikes_that_followed_from_lost_samples`.
- **Not covered.** A holder that is away while a member is too, or is that member, if the two others pass for their own logs. Founding then as well was tried: the absent member lost its vote, and after one more loss a halted run could not be read.
  By reading, also: a holder that is away when a command that lives on resumes the run by itself, a holder whose setup is lost too, and an old log whose uncommitted seals differ from those that were committed and lost. Each takes the loss of two members' data.
- **Cost.** With sensors, a `resume` with all members beside another silent or retired node founds the log anew, a local `resume` reads the module logs once more, and so does a `stop` of a run whose nodes have restarted.
  A founding in the setup has the sealed marks, `Holdings` has a tick for each module, and frames name their generation.

**Cost of the first three.** The repair copies nothing from a disk that missed a founding and cannot be written. More foundings cut the holders' logs.

## An attempt for a holder that is away with a member

A model tried checking the holder when it returns, without a founding. It was not kept, and the bug is open.

Each node stored an empty file for every clock that it had taken part under. At its first bulletin after a start, a node without that clock's file left the run, was checked against the horizon of the resume, and joined again.
The clock's first tick stood in for the sealed marks, which it equals in these runs. Each case was run once.

| case | what happened |
|---|---|
| `[with a member]` | It passed. |
| The holder returns 3,500 ticks after the resume | The record was the replay's. But the member that returned with it cut its own good tail at tick 0, evidently by a bulletin of an older clock. |
| A sound run that was resumed once, restarted without those files, as every stored run would be | Three nodes set saved ticks aside, and `verify` found no good copy of one module's ticks 992 to 4,999. |
| A lost extension that fills a chunk | No result: `verify` did not pass in the set-up, within 110 s. That is not traced. |

Every holder that went on is past the resume's horizon, so any mistake about whether a node missed the resume removes saved ticks, in runs that never lost a disk.
A safe form needs the marks of all resumes in the log, in order, a mark on the disk that is durable before the node computes, and a rule for disks without one. By reading, it also needs what generations have:
readers, the repair and the other holders must take nothing from a node until it has been checked, also when no leader is there to send a bulletin.

**Mended in 0.3.0.** A resume beside an absent member takes `--without`, and then always founds the log anew, so the absent holder is checked. The cases that were found by reading stay.
