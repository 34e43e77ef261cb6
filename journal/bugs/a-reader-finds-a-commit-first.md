# The simulation took saved ticks for unsaved, because no node had learnt of their commit

- **Found by** `myelin_sim --seed 10056502` at 0897297: "a reader has tick 543, but only 512 are saved".
- **Cause.** The save of 576 ticks was synced in two logs, and then every node crashed before one had applied it. With no leader, a reader takes such entries as the next leader will, and
  the resume did keep them. The judge learnt the saved mark only from running nodes.
- **Fix.** When a reader without a leader is ahead of the nodes, the judge looks for that save in the synced logs of two machines, or of one while a disk is lost. From then on the ticks count
  as saved, and the run may not end before them.
