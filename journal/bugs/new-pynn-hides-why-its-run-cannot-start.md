# PyNN hid why its run could not start

- **Found by** a model, as tester `clients`.
- **How it showed.** On a busy cluster, `run()` waited for over a minute and said that no node answers.
- **Cause.** It waited for the run's clock without looking at the command, which had failed at once.
- **Fix.** It looks at both, and raises the command's reason.
- **Test.** `test_a_run_that_cannot_start_says_why`.
