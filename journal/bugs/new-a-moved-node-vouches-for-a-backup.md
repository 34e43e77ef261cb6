# A node that had been moved vouched for one that was restored

- **Found by** a model, as tester `operator`.
- **How it showed.** One member was stopped and its data copied to a new machine. The run went on without it. A second member and the run's folder were then restored from a backup. With the third away, `digest` gave 1,000 of 4,000 ticks with status 0, and `resume` replaced the rest.
- **Cause.** Two logs that were both copies were taken to have been moved together, and so to be current. Their times cannot show that: the backup and the move may be seconds apart.
- **Fix.** Copies never speak for a silent member. Among all three, two copies elect a leader by themselves only if one has the newest log.
- **Tests.** `test_a_node_that_was_moved_does_not_vouch_for_one_that_is_restored`. `Quorum.TwoCopiedLogsDoNotSpeakForTheThird` replaces the test that pinned the old exception.
- **Cost.** After two members' data folders have been copied, their runs are refused beside a silent third until all have been up together once. A local run with one folder missing reads as before.
