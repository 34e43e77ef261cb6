# Polling `status` kept a run that learns from being resumed

- **Found by** a model, as tester `operator`.
- **How it showed.** Beside `status` in a loop, `resume` of a finished cluster run with pages printed nothing for 40 to 156 s. After 30 s it took sound nodes for silent.
- **Cause.** Each inspection of such a run notes that the disk may have more than the node has loaded. The node answered a resume's next question by loading the run again, without a reply, and by the repeat the next inspection had come. A repair that came again and again would have done the same.
- **Fix.** The node answers from its disk, and then loads the run again. The resume's `Open` waits for that.
- **Test.** `test_a_run_that_learns_is_resumed_while_its_status_is_polled`.
