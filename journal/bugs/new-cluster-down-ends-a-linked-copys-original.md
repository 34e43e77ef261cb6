# `cluster down` for a hard-linked copy ended the original's nodes

- **Found by** a model, as tester `mends`, in the fix for rotated logs.
- **How it showed.** After `cp -al`, `down` with the copy's file, which had other addresses, ended all nodes of the original.
- **Cause.** The linked `node.log` shares the lock by which a node is found.
- **Fix.** A process that is seen to have that file open in another folder is not this folder's writer.
- **Test.** `test_launch.py::test_down_for_a_linked_copy_leaves_the_originals_nodes`.
- **Cost.** None. Where the node's descriptors cannot be seen, as from another container, the lock still decides.
- **Left.** Tester `patience`, a model, saw once that after `mv data old; cp -al old data` under paused nodes, `down` left them and exited 0.
