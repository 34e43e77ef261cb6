# Nothing told that a stop had cut short a step after Ctrl-C

- **Found by** a model, as tester `steps`.
- **How it showed.** After Ctrl-C in a step, and a stop and resume of a local run, most of its samples were lost without a word.
- **Cause.** Only the newest link was asked for a step under way, and closing told only of steps that had returned.
- **Fix.** The next step finishes it on whichever link has it, and so raises. Closing warns from which tick the log may lack it.
- **Test.** `test_the_loss_of_a_step_that_ctrl_c_left_running_is_told`.
- **Cost.** None.
