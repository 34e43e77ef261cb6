# `cluster down` misses a node whose log was rotated

- **Found by** a model, as tester `tools`, in the fix for `resume` killing strangers.
- **How it showed.** After `node.log` was renamed to `node.log.1`, `down` failed and the node stayed.
- **Cause.** Only the log's exact name was looked at.
- **Fix.** A first mend took names that begin with it. Tester `guards` then showed `node.1.log`, a linked log, and a template that enters a user namespace, from which another's descriptors cannot be read.
  Now any lock in the folder counts whose holder was started as `myelin launched`.
- **Test.** `test_launch.py::test_down_ends_a_node_whose_log_was_rotated`.
