# 13.2 Anybody's `run` put drained nodes back into service

- **Found by** a model, as the tester of shared clusters.
- **How it showed:** three machines were drained and stopped. A user's `run` started them again from the launch template and ran on them, with status 0. The record went with the machines.
- **Cause:** "drained" was only in the node's memory.
- **Fix:** the node writes the file `drained`, and the drain returns once that is durable. Only `--undo` ends it. A node that starts answers no command's request for it until it has read the file, and a drained one refuses a new run. `--undo` empties the file before it removes it, since a removal is not synced. If the disk cannot be written, the drain still ends, says so, and the node keeps trying.
- **Tests:** `sharing/run_restarts_drained_nodes_and_is_lost_with_them`, `test_a_restart_ends_neither_a_drain_nor_its_undoing`.
- **Cost:** a node that was drained for a repair needs `--undo` afterwards. The simulation's operator now gives that.
