# One answer to what lacks two good copies

A drain asked the leader or cached inventories, the end of a run asked the leader, and only `verify` asked the disks. The first two knew nothing of snapshots, of damage or of nodes outside the run, and took no answer for "enough".

All now use `check_record`, which is `verify`'s. A node says in its answer that it is draining, and `LeavingNodes` then leaves its copies out of every count and notes what would need them. So "without these nodes" needs no second code path, and `verify` no longer counts a drained node. A drain has no run folder, so it makes a temporary one from the setup that a node has.

| who | reads |
|---|---|
| `verify`, and a drain before its go-ahead | every byte |
| a drain while it waits, and the end of a run | the logs, and the names of the other files |
| `cluster runs` | the same, afresh, through `archive::assess`, which the check also applies to an ended run. It has no setups, and one connection for all runs |

Cost: a drain reads every copy of each run of which the node has a part.
