# `status` calls a node with a hung disk down

- **Found by** a model, as tester `admitted`.
- **How it showed.** For an earlier run it said `up = false`, and that the node's copies were missing or damaged.
- **Cause.** A node tells of a run that it has left only from its disk.
- **Fix.** `status` calls the roll if a connected node is silent about a run at rest. One that answers that, and nothing else for 2 s more, is up, and its disk is named.
- **Test.** `status_calls_a_hung_disk_a_dead_node`.
- **Cost.** Beside a paused or hung node, `status` of such a run takes 2 s longer.
