# A replay fails in an outage of two minutes

- **Found by** a model, as tester `t-core`.
- **How it showed.** Its command ended with "the feeder keeps dying".
- **Cause.** Each new feeder failed within 5 s while the nodes were down, and five such failures end the command.
- **Fix.** A cluster's command restarts no client while the input log has no leader.
- **Test.** `replay_fails_in_a_short_outage`.
- **Cost.** None.
