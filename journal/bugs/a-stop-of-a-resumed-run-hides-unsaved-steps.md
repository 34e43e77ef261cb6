# A stop of a resumed run hides unsaved steps

- **Found by** a model, as tester `u-core`.
- **How it showed.** `stop` exited 0 in 19 of 21 tries, though a step that had returned was not saved and the run had failed for that.
- **Cause.** It first calls off any `resume`, which then stops the run itself. `stop` found the run over, and took the failure for an old one.
- **Fix.** It reports that failure also if a `resume` had the folder when it began. A `resume` in another copy of the folder is not seen.
- **Test.** `stop_exits_0_though_the_run_failed_to_save_steps`.
- **Cost.** None.
