# Fewer packets: twins that take turns

## The problem

On ordinary machines the network is a tunnel that runs on the machine's own cores. A bare UDP program on 26 of them, with seven threads 70% busy, gave its price:

| packets a ms, for each machine | 0 | 3 | 6 | 12 | 12 of 1,300 bytes, not 300 | 12 to four peers, not 24 |
|---|---|---|---|---|---|---|
| median round trip, ms | 2.3 | 2.5 | 3.1 | 3.8 | 3.8 | 3.0 |

So bytes are free, and the run's own packets make its long round trips. These are a computing machine's in the full `lab`, from the kernel's counters over 10 s of a late run on 27 such machines:

| | packets a ms | MB/s | the floor, by arithmetic |
|---|---|---|---|
| frames, by UDP | 12 | about 3 | 0.9 MB/s, which one packet holds. But 24 peers must each hear within their shortest link's reach, which takes about 4 |
| TCP's data | 4.5 | 6 | |
| of that, by arithmetic: a module's record, its intake and its checkpoints, for each disk that only stores | | 1.0, 0.25 and 0.55, some 2.5 times | 0.94, 0.14 and next to nothing |
| and the reader of everything | | 1.2 | 1.1 |
| TCP's acknowledgements | 1 | | |

Reports, bulletins and the input log are 6 messages a tick in the whole simulated cluster, against 200 or more of frames. The tunnel passes a run of TCP's packets on as one, so frames cost more than their share.

## Options for frames

A throwaway max-plus model timed `lab` of seed 11 on 28 machines that stall and turn bad. A hop took 0.9 ms, and 0.11 more for each packet a ms. Its weather is made up, so it only ranks the options.

| | packets a ms | late, % | ms a tick, unpaced |
|---|---|---|---|
| two thirds of the reach at a time, and one departure for links of reach 3 | 5.7 | 4.8 | 0.91 |
| two departures | 7.1 | 0.42 | 0.85 |
| three | 8.5 | 0.86 | 0.87 |
| all but a tick of the reach, twins half a batch apart, three departures only in tight loops | 5.2 | 0.35 | 0.83 |
| the same at random offsets | 5.2 | 0.83 | 0.87 |
| the whole reach | 4.7 | 0.56 | 0.86 |
| **the fourth, with the former batches in loops that have little slack** | 5.3 | 0.29 | 0.82 |

On 24 machines the long batches without an offset took 0.93 where they took 0.84 with one, and hearing only one side took 1.27. So the second copy's frames are worth their packets, but need not leave at the same ticks.

Slack is reckoned as if every link were cut. That was as good as going by the placement, and stays right when copies move.

- **Tight loops take no turns.** If one module's first copy and the other's second are lost, the two that are left would gain three ticks in two hops, and not six.
- **Only one link to each peer keeps to the turns.** A node's modules are at different ticks, so each would send a packet of its own at the same turn.
- Relays for the long links would save little: pairs whose shortest link has a reach of 12 or more send a twentieth of the packets.

## Measured

The full `lab` on 36 Zen 4 machines, with turns switched within each run:

| | messages a tick, with; without | with | without | error |
|---|---|---|---|---|
| calm: late ticks, % | 190; 272 | 1.05 | 0.16 | 2.1 |
| calm, unpaced: ms a tick | | 0.756 | 0.746 | 0.026 |
| rough and late: ms a tick | 214; 281 | 0.988 | 1.010 | 0.012 |
| rough, unpaced: ms a tick | | 0.912 | 0.900 | 0.04 |

So turns save a quarter to a third of the messages and 3 cores, and **have shown no gain in late ticks**. The model's gain in the unpaced pace did not appear.

On one machine of 32 cores, three runs each in turn, `benchmarks/hops.py fixed` sent 11.8 to 13.0 messages a tick for 15.9 to 18.2, on the same cores. Its unpaced `lab`, whose links take 2.25 ms, took 0.73 to 0.81 for 0.69 to 0.70.
So there are no turns where a hop takes over 2 ms.
That benchmark has no price for a packet, so I expected the limit to be wrong on real machines. On 36 Zen 4 machines with a round trip of 4.5 ms in a survey, the full `lab` took 1.00 and 1.06 s a second without turns, with 318 and 324 messages a tick.
With the limit raised it sent 269, and took 1.29. Each is one run of 300,000 ticks, in changing weather, and the limit stays.

On Zen 5 machines, with a planner that cut no loop of reach 6, `lab` then took 126 to 135 messages a tick, and 5.1 to 5.4 UDP packets a ms for each machine.

### When a twin is behind

The copy that is ahead then sends long batches alone. So a late copy could ask its twin how far it is, or simply take no turns. These are the late ticks, in %, of the production nodes in the seeded simulation, with `lab`'s links, bad machines, and no moves:

| | messages a tick | six seeds | four, with more load |
|---|---|---|---|
| no turns | 232 to 246 | 23, 2.2, 0, 0, 0, 0.6 | 61, 28, 0, 4.6 |
| **turns, unless a copy goes first in a burst** | 163 to 172 | 2.2, 1.6, 0, 0, 0, 0.3 | 68, 30, 0, 14 |
| none while over 4 ticks late | 167 to 206 | 19, 0.2, 0, 0, 0, 0.3 | 64, 26, 0, 5.1 |
| none while late and ahead of the twin | 167 to 179 | | 65, 30, 0, 15 |

None is clearly best, so the one with the fewest messages stays. The last is on the branch `tried-watching-twins`.

The planner still counts the messages and waits of batches without turns, which overrates the first by about a third.

## Saving's traffic

| | by itself |
|---|---|
| A third disk takes one checkpoint in three chunks, and a keeper whose copy is away one in two | 0.55 MB/s become 0.18 and 0.28. After the loss of both computing copies there are up to 12 s to recompute, and not 4 |
| That keeper's checkpoints trickle | 8 MB/s for 0.3 s, and not 25 for 0.1 s. Not timed |
| A link's spikes are coded within the range that they lie in | for 2,000 senders among 200,000 neurons, 10 bits a spike and not 16.6; in the burst 4.3 and not 11, where frames take several packets |

These are counts, and none was timed on separate machines by itself. In one local run, both holders of a region of 30,000 neurons were destroyed when its reserve's state was about 11,000 ticks old. One thread
took 1.4 s to recompute those, the run was 2.2 s late at worst, and its record equalled that of a run without faults.

A Rice code would take 4.5% off the record, whose digests hang on today's code. A third disk without the record would not hold what a saved tick promises.

**Blocks in unacknowledged packets,** spread evenly over 16 ms, are on the branch `tried-spread-blocks`. It builds, and has never run. I had expected an acknowledgement for every second packet, and counted one for every fifth.
And since the tunnel passes a burst on more cheaply than its packets one by one, even spreading would probably lose.

## The hop

`benchmarks/cut_loop.py` has three full regions on each of two nodes, and one loop of 2 ms links between them. These are the ms of a hop beyond the added delay, on a virtual AMD EPYC where a region's tick takes 1.2 to 1.5 ms of thread time, in three rounds:

| | 4 threads | 7 threads |
|---|---|---|
| as it is | 1.10, 0.72, 0.66 | 0.61, 0.63, 0.63 |
| the loop's frames leave first | 1.00, 0.73, 0.78 | 0.66, 0.67, 0.67 |
| and its module's tasks go 4 ticks ahead, and its frames wait for no other module | 0.82, 0.79, 0.76 | 0.65, 0.67, 0.68 |
| its tasks go 10 ticks ahead | 0.74, 1.00, 0.74 | 0.66, 0.60, 0.68 |

The floor is about 0.35: a seventh of the tick, its opening, and two wakings. The benchmark's own timer and loopback are in the figure too.
Precedence gains nothing, since the module on the cut loop is the node's earliest anyway. It is on the branch `tried-loop-precedence`.
What is left is at most a tenth of a hop of 3 ms. Summing all other links' input ahead would get part of that, and [lost before](tick-path.md).

## The trace's cost

In a profile of two full regions on three nodes of 7 threads, the meter's thread had 0.17% of the samples, and the code that times ticks and sums them up under 0.1%. All readings of the clock, which the scheduler needs too, had 0.8%.
Waking and sleeping had 15% there, and 9% of a node's cores in the full `lab`. Fewer wakings would take from the lead, and were not tried again.
