# One full disk leaves a cluster's `stop` in doubt, and blocks `resume`

- **Found by** `test_one_full_disk_does_not_block_the_stop_of_a_halted_run`, when it failed in a run of the tests.
- **How it showed.** `stop` said that the node with the full disk may hold later ticks, and `resume` refused.
- **Cause.** If that node failed after another had the first seed, the command began again without it. But a lone seed counts only while no node is silent.
- **Fix.** If all other nodes take part, the founding goes on without that one.
- **Test.** That test, now with the full disk at each member.
- **Cost.** None.
