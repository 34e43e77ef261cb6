# `status` fails while the last node of a local run exits

- **Found by** `test_ctrl_c_while_the_leader_is_paused`, at a load of 187.
- **How it showed.** For 4 s after a stop, `status` said that too few nodes answer, and advised `--without`.
- **Cause.** A former member took its 5 s to settle after the members had gone. A reader turns to the disks only when no node runs.
- **Fix.** `status` waits up to 15 s for that.
- **Test.** `test_status_outwaits_a_node_that_exits_after_the_members`.
- **Cost.** That wait.
