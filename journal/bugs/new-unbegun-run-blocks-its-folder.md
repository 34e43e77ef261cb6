# A launch that is killed just after `run.json` leaves a folder that nothing can use

- **Found by** a model, as a developer.
- **How it showed.** `resume` found no input log, and `run` or `replay` said that the folder already holds a run.
- **Cause.** Nothing told a run that never began from one whose disks are all lost.
- **Fix.** `run.json` says `unbegun` until a command has seen an entry of the log. A launch replaces such a run, under a new id, if no local disk has an entry or is silent, or all three members answer and no node has one.
  `resume` still refuses it: to found the same id again could give one run two histories.
- **Test.** `test_a_command_that_died_before_its_run_began_can_be_given_again`, and `test_a_run_that_began_unseen_by_its_command_is_not_replaced` for the guard.
- **Cost.** One more write of `run.json` in each launch.
