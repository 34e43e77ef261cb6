# Steering 1,000 machines

## The problem

The [relay tree](relay-tree.md) kept the leader's messages level, but only carried: every copy's status, digest and 32 latenesses reached all three members every block.
Nothing had measured the leader's own work. `growth_bench` now does, as the processor time that the simulation spends in each node's code.
With 4,000 modules the leader's own thread needed 2.2 ms for each tick of 1 ms, in turns of up to 39 ms. That thread also seals samples, with a patience of 6 ms.

All times here are single runs on a machine of 32 cores under a load of 15 to 60. Counts repeat exactly. A node has eight copies.

| a healthy run, for a tick | 100 nodes, before | after | 1,000 nodes, before | after |
|---|---|---|---|---|
| leader's messages | 16.2 | 16.2 | 16.8 | 16.8 |
| its bytes of reports and bulletins | 6,124 | 2,635 | 60,085 | 11,862 |
| its own thread, µs | 217 | 158 | 2,153 | 649 |
| all its threads, µs | 557 | 457 | 2,816 | 1,325 |
| a median node's, µs | 331 | 293 | 619 | 621 |
| the leader's longest turn, ms | 2.2 | 1.4 | 39 | 5.7 |
| its memory without the setup, MB | 6.0 | 3.1 | 44 | 15 |

A median node does the same work at both sizes, yet takes twice as long: a thousand nodes share one core's caches. So `--clusters 10` runs ten clusters of 100 side by side.
There the median node takes 470 µs and the leader 781, of which 285 on its own thread. Against that, the leader of 1,000 takes 1.7 times as long in all, and 2.3 times on its own thread.

## Options for the way up

| option | why, or why not |
|---|---|
| flat arrays in place of MessagePack structs | Not built. It saves the parsing, but not the bytes, nor a look at every copy |
| one sum for a whole subtree | Not built. A node that turns from its relay is in two sums for a while, and activity would count twice. Dropping a sum when any of its 250 nodes has a newer report would stall saving at each such turn |
| twins compare with each other directly | Not built. It is a second path, with its own losses, and leaves the statuses as they are |
| **a relay pairs two mirror nodes** | The planner mirrors whole nodes, so one record covers all their modules. A node is in one pair at most, and the old rule, that only a node's newest word counts, carries over unchanged |

Pairs alone took the leader's steering bytes at 100 nodes from 6,058 to 2,915 a tick. Notices with one digest for each module then gave 2,602.

The digests stay in the log, at 8 bytes for each module and block. They are what confirms a third copy, or a disk that is read years later. At 4,000 modules that is 1 kB a tick.

Statuses were the other half. The leader compares them with the saved mark, so a stale one reads as a lost module. Hence a quiet pair's *sign* says everything that repair asks, and only the measurements take turns.
A first idea was that a node calls itself calm after half a second without news. But then a new member, which has seen none of the earlier reports, needs them all at once, just after a failure.

## Timings

Each module's timings now travel packed, as the first copy's only, and only if it had under half its lead left. For a tick that it does not get, the tracer assumes exactly half the lead.
So up to 4 ms of a loss go uncharged, where a hold-up begins with a block or in a sender that was early.

| 400 modules, every tick late | before | after |
|---|---|---|
| leader's bytes of reports and bulletins, a tick | 16,443 | 6,803 |
| its other bytes, with a median node's frames taken off: mostly the log | about 5,800 | 1,850 |
| entries in 512 ms, mostly one filler for each KiB of a `Save` | 1,444 | 490 |
| its own thread, µs a tick | 572 | 469 |
| its longest turn, ms | 8.9 | 7.3 |

**A durable stream for timings was not built.** A `Save` without late ticks has 128 bytes of them, whatever the model's size, so moving them cannot shorten a seal's wait in a run that keeps time.
In a late run they now take about 2 bytes for each late module and tick, and members do not unpack them. What is left of that turn is not the log but, by reading, the tracer, which visits every notable tick of every module.
A stream would need its own replication, repair, `verify` and `gather`. The next step is rather to trace only backwards from each late tick's latest module.

After a stall, one `Save` took all the blocks that had gathered, and traced them in one turn. It now ends after 16 KiB of overruns. With a failure in that late run, the longest turn was 7.7 and 11 ms in two runs, against 19 and 14.

## Scans and placements

- Repair skips modules that are at home on sound nodes, and the search for lost state waits until saving has stalled. These were not measured apart from the rest.
- Choosing a substitute listed a module's loops, and summed a node's memory over all modules, anew for each candidate. Both are now done once. After a failure among 600 nodes, that took the leader's longest turn from 27 to 6.3 ms. With 1,000 it had been 39 ms, without the sums of memory.
- A bulletin had the whole placement, about 13 bytes a module, for every node at each change. It now has the moves. At 100 nodes that shows only as 72 bytes a tick in place of 84 at a leaf, over a second with one failure.

## What still grows

- **Memory.** Every node has the whole model and wiring, 0.9 kB for each link, and 0.14 kB more for each feed that it might take. That is 8 MB at 100 nodes and 66 at 1,000. Any node may have to build any module, and a
  projection's draws are seeded by its index. So a node would need a sparse model, and a substitute would first read the rest from disk. Not built.
- A run in which every module is late or nearly so: 39 kB and 1.8 ms a tick at the leader of 4,000 modules.
- Reports repeat up to 16 unsaved blocks. Once a late run's mark trails, that multiplies their bytes. On 200 real machines, before the limit on a `Save`, the record trailed by 2.3 s at the median and the leader changed often.
  These two are the suspects, but that was not traced. Reports that leave out what has been acknowledged would be the cure for the first.
- Nodes without a mirror, and a failed relay's subtree for three seconds.

## Found on the way

With mirrors deep in the tree, 6 of 160 failovers had ticks 24 to 55 ms late, just after a relay came back from a power cut. Its first answer had been held up, so its clock was out by half that time,
and the nodes under it took the short last hop for the whole error. A reading now counts with the whole way to the leader, and all 160 pass. The suspicion had first fallen on the pairs.

On 35 real machines, before this change, 400 modules had 13% late ticks, mostly blamed on links, and 36 of 1,052 on the input log. A placement search 4 and 16 times as long gave a played pace of 0.77 and 0.74 ms against 0.75, on one made-up set, so it stays.
