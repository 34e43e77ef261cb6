# With SIGCHLD ignored, `myelin.run()` took a failure for success

- **Found by** a model, as tester `review`.
- **How it showed.** It returned for a model that was refused.
- **Cause.** The kernel keeps no status for such a parent, and `Popen` then gives 0.
- **Fix.** With the hidden `--tell-status` the program writes its status as it exits. Success needs that word, so a kill is a failure too.
- **Test.** `test_failures_are_raised_though_sigchld_is_ignored`.
- **Cost.** None.
