# A launch that is killed just after `run.json` leaves a folder that nothing can use

- **Found by** a model, as a developer.
- **How it showed.** `resume` found no input log, and `run` or `replay` said that the folder already holds a run.
- **Cause.** Nothing told a run that never began from one whose disks are all lost.
- **Tried, and undone.** `run.json` said `unbegun` until a command had seen an entry of the log, and a launch replaced such a run if no node knew of it. Tester `patience`, a model, then had it replace the folder of a finished run:
  its command had been killed just as the nodes took part, and they later came up on other data folders. That is worse than the bug. `resume` cannot begin the run either, since to found the same id again could give one run two histories.
- **Open.** `delete` frees the folder. `test_a_run_whose_command_died_before_it_began_is_resumed` is expected to fail.
- **A relative,** which that tester found: in 6 of 40 killed launches a hidden temporary file outlived `delete`, and blocked the folder. `delete` now removes those of the run's own files
  (`test_the_folder_of_a_run_that_never_began_can_be_deleted_and_used_again`).
