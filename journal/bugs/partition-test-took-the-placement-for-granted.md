# A test of partitions took the planned placement for granted

- **Found by** a model, from one failure of `test_clients_cannot_reach_the_leader` on an overloaded machine.
- **How it showed.** Before any fault, it found no follower that shared no module with the leader.
- **Cause.** The plan had two separate pairs of twins, so the one status that the test read must have had other holders, such as the stand-ins for a node that is unheard for 135 ms.
- **Fix.** The test waits for a status that has such a follower, and takes the leader from the same one. Its fault and its checks are as before.
