# The test of a written-off member hung now and then

- **Found by** a model, which repeated it under load.
- **How it showed.** With ten copies on one core, `test_a_member_that_was_written_off_saves_nothing_that_the_others_can_overlook` hung in 3 of 20 runs.
- **Cause.** The test's. If n3 was up in time to be one of the run's nodes, the leader gave it the retired member's seat. Nobody was then written off, and the test killed two members.
- **Fix.** n3 is added to the cluster after the run, and is down during the `resume`. The test waits for the mark and for three voters, and no longer for a time. Its assertions are the same.
