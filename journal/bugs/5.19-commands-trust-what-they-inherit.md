# The commands trust what they inherit

- **Found by** a model, as tester `review`.
- **How it showed.** With SIGCHLD ignored, `cluster down` exited 0 though every launch command had failed. With `2>&-`, a progress line was the first line of an exported file.
- **Cause.** `waitpid` then fails, which passed for status 0. A file got the closed descriptor's number.
- **Fix.** `main` resets SIGCHLD, and fills closed standard descriptors. Standard output is filled with one that cannot be written, so losing results is still a failure.
- **Test.** `test_a_failed_launch_command_is_reported_with_sigchld_ignored`, `test_a_refused_run_raises_with_sigchld_ignored`, `test_a_closed_standard_error_does_not_spoil_an_export`.
