# Losing a tenth of the machines at once

## The problem

In a run of over 64 nodes, over a twentieth that fell silent together were [taken for overload](four-hundred-nodes.md), and got 3 s. So saving stood still for that long after just the failure that a large run must expect.
Its reserves were also only in memory, so a power cut that took both holders' disks and restarted the reserve left nothing to go on from.

## Telling a loss from overload

| option | verdict |
|---|---|
| A higher count | Alone it would bring the false verdicts of overload back |
| Nodes that were missed and came back | So do all that were behind a dead relay |
| **Nodes that came back and had made too few reports meanwhile** | Chosen. Overload stalls nodes for all lengths of time, so some return before others time out. Three of them in 3 s mean overload. So do over a sixth that are missing |

The 3 s had hidden a second fault: a node under two dead relays was not invited until they had their verdicts. A relay that has not answered for 100 ms now shields nobody.
A quiet reserve is also called when one holder is lost, since no stand-ins are named while so many are overdue. These three changes were measured only together.

## The third disk

A quiet reserve's tail is now in its node's module log, and joins the node's next sync. It still reports nothing, so relays pair the holders as before. That is half as many bytes again for the disks, which was not measured.
In an unpaced run it asks for more only once it has synced what it has. Modules that learn or have synapse lists still keep it in memory.

The first test of a reserve that loses its power with both holders failed: the leader had replaced it by an empty one, which had nobody to fetch from. A module without a holder now keeps its reserve.
After a whole outage, reserves were dropped while the run prepared, and were not called then.

## Measured

| | saving's pause |
|---|---|
| simulated, 12 of 120 nodes with a pair and a line of relays; paced or not, with the leader or not | 0.96 to 1.01 s |
| 20 dense regions of 2,000 neurons with the rover on 24 processes, three killed with a pair among them: the worst lateness of three draws | 0.88 s; 0.90 s; and 12.8 s, in which the command recomputed a module. That draw did not spare its reserve, and the load was 270 |
| `lost_tenth.py --slower 12 --age 1200`, draw 1: six modules lose both holders | 1.1 s, and no other node was taken for failed |
| draw 2: none does | 2.4 s. Twenty others were taken for failed, for reasons that were not kept. That is about the most that may be too slow |

The last two had their disks in memory, on 32 cores with a load of 140 to 350, and are by the slowed clock. A third draw was cut off before it began, for that load, as was one with `--slower 6` on a real disk.
The output of a series with `--slower 2` on an idle machine was lost. So the goal is shown for two draws of tiny modules, and not by the real clock. Neither waited for the refill, and both were watched for only 5 s after the loss.

## Next

- Real modules recompute up to 4,096 ticks from the reserve's checkpoint, which should be most of their pause.
- A paced reserve that is over 256 ticks behind still cannot go on.
