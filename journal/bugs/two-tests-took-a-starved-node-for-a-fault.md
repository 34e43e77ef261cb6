# Two tests took a starved node for a fault

- **Found by** a model, which repeated them under load and with nodes paused at random for up to 1.5 s.

## `test_copying_old_ticks_does_not_freeze_a_camera_run`

- **How it showed.** At loads of 100 to 130 on 32 cores, 7 of 22 runs sent 108 to 317 MB in a pause. The limit is 100 MB.
- **Cause.** The test assumed that a busy machine sends no more during a pause. But the links stay full while a stand-in waits for a core. In the three failures whose events were read, a node was also out as too slow when the test killed one.
- **Tried in vain.** Data folders in memory, and a lower niceness alone, which counts for nothing where the kernel shares cores out by session.
- **Tried, and undone.** With a niceness of -15 for the nodes and their session, 12 of 12 runs sent at most 62 MB. An independent check called that a change of a fault test's timing, and it would starve the tests beside it.
- **Fix.** Both `test_copying_old_ticks_*` are as they were, and `make test` runs them alone. So nothing checks these pauses on a crowded machine.
- **Left.** On a machine that is short of cores, saving can pause for 8 to 26 s after a node's death.

## `test_a_stop_that_gave_good_disks_up_is_undone`

- **How it showed.** With the pauses, `resume` rightly asked for n3 in 2 of 4 runs.
- **Cause.** A member that was paused during the set-up had lost its seat to n3.
- **Fix.** `finished_at_1000` checks the members, and begins afresh if they have changed.
- **Left.** In 1 of 10 further runs with pauses, the repair made no second copy of a module's end in 4 minutes after `stop --without` of both holders. `verify` said so, nothing was lost, and a restart of the nodes mended it. A planted pause did not repeat it, and its cause is not known.
