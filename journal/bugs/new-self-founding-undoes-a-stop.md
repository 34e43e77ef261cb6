# A `resume` that founded the log anew undid a `stop`

- **Found by** a model, as tester `founding`. It came with f974b73.
- **How it showed.** A resumed run beside a retired member lost a disk. A `stop` 3 to 5 s later gave status 0, and the run went on.
- **Cause.** After its own founding the command began supervising afresh, and took the stop for the end that it had been asked to go past.
- **Fix.** The second supervisor knows that the run was under way, and accepts any end.
- **Test.** `test_a_resume_that_founds_the_log_anew_does_not_undo_a_stop`.
