# `cluster down` misses a node whose log was rotated

- **Found by** a model, as tester `tools`, in the fix for `resume` killing strangers.
- **How it showed.** After `node.log` was renamed to `node.log.1`, `down` failed and the node stayed.
- **Cause.** Only the log's exact name was looked at.
- **Fix.** Names that begin with it count too. The holder's standard error must still be that file.
- **Test.** `test_launch.py::test_down_ends_a_node_whose_log_was_rotated`.
