# `stop` on a hard-linked copy of a local run stopped the original

- **Found by** a model, from a tester's untried lead.
- **How it showed.** After `cp -al a b` during a run, `stop b` exited 0, and `a` had ended.
- **Cause.** The copy shares the locks that show a folder's nodes to be running, and has their ports and key.
- **Fix.** A lock's length now stems from the inode of the folder in which it was taken. `stop` and `resume` refuse a local run with a linked lock that was taken in another.
  They cannot end the copy on its own, since the original is still writing to its logs.
- **Test.** `test_what_stop_ends.py::test_stop_on_a_hard_linked_copy_leaves_the_original_running`.
- **Cost.** None. All locks begin at the first byte, so they exclude each other and those of earlier releases as before.
- **A relative.** A robot that was given such a copy drove the original, and readers read it. Every session now makes the same check
  (`test_a_robot_that_is_given_a_hard_linked_copy_does_not_drive_the_original`).
