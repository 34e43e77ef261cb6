# A disk from before a founding held up the run

**Symptom.** After `resume --without` and a passed `verify`, all nodes restarted, one on a disk from before that resume. With every machine back, the command waited for a leader and nothing was saved.

**Cause.** The election needs all three members. Nodes pass a later generation on only under a leader, and the command opened each node only once.

**Fix.** While there is no leader, the command opens a node again that has reconnected with an earlier generation.
Letting nodes pass it on without a leader was rejected: one node of a history that was given up could then take the others out of their run.

**Found** in 7 of 24 random histories of a live command on real nodes.
