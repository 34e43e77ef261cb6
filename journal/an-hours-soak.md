# An hour's soak

**Problem.** Sharing, draining, zones and long runs had each been tested for seconds, and never together. A model that wrote none of that code ran `benchmarks/soak.py` on 53c7fe85.
It lasted **55 minutes**, not 60, since it began late. Each figure is from one run, on a machine of 32 cores whose processors and disk were overloaded by other work.

## The set-up

There are 15 nodes of one thread in three zones, each in a network namespace on a link of 1 Gbit/s. A paced run with the rover begins on six of them: 8 of `lab`'s 40 regions at 1,000 neurons,
and the fault tests' witness circuit with its unruly sensor. Two series of short unpaced runs queue for the others. Every 30 s a node is killed, paused or cut off for 5 s, or is drained, or is added.
Halfway, a zone loses its processes and disks, and returns empty after 20 s.

| tried | outcome |
|---|---|
| All 40 regions, with everything on 8 shared cores | It ran at a quarter of real time. Under faults it then saved 736 ticks in 105 s, and a node grew to 660 MB |
| A replay afterwards | It would take a quarter of an hour. But a replay can be resumed for more ticks while its source goes on, so one follows the run |
| `checker.py` as it is | 22 s for 100,000 ticks. `long_checker.py` applies the same checks side by side |

## The verdict

All 15 checks passed over 3,301,280 ticks and 109 faults, and so did `verify`. All 1,374 unpaced runs gave one digest. The rover's own samples are checked only by the replay.

| fault, and the next 8 s | times | ticks | late | the rover's late samples | longest gap in actuator values, ms | longest with no stall of the host |
|---|---|---|---|---|---|---|
| none | | 1,822,609 | 53,596 | 16,216 | 206 | 75 |
| the start | | 30,315 | 3,133 | 391 | 42 | 42 |
| kill | 22 | 286,067 | 13,074 | 2,938 | 138 | 54 |
| pause | 22 | 286,013 | 9,899 | 2,442 | 140 | 38 |
| cut | 22 | 286,249 | 16,054 | 2,543 | 89 | 38 |
| drain | 21 | 333,903 | 14,641 | 4,847 | 152 | 31 |
| addition | 21 | 225,325 | 12,547 | 1,895 | 1,501 | 37 |
| a zone | 1 | 30,079 | 326 | 30 | 60 | at most 20 |

The load average was 24 to 257. A bare timer was over 20 ms late once, but a bare sync took over 20 ms 960 times, and once 1,494 ms. That was the longest gap.
Of 1,129 gaps over 20 ms, 1,033 met a bare sync at least half as long, and `report` blames the input log for 98% of the late ticks. Its three members shared one disk, so no quorum could hide a stall.
As a control, 240 s with 15 faults ran with the data in memory, at a load of 110. Then 0.32% of ticks were late, and one gap was over 20 ms: 21 ms, after a kill. It passed all checks too.

| median MB, in each sixth of the run | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| two nodes of the paced run that were never killed | 51, 50 | 55, 55 | 61, 59 | 62, 68 | 69, 69 | 72, 75 |
| one that served unpaced runs | 39 | 39 | 38 | 37 | 41 | 41 |
| the command | 27 | 27 | 27 | 27 | 27 | 27 |

So memory is **not flat**. The first guess was the copy of the model for each added node, but the steps did not come with additions. The cause is not traced.

## Found, and not mended

- A command that waits knows only the nodes of its start. A drain took the last free node of a zone, and both unpaced series stood still until their limit of 300 s, though another was added after 30 s.
  By itself: with three nodes taken and nine added, a waiting command went on waiting while a later one ran.
- Beside a live run, a repair's first file came 36 s after `verify`. The guess is that the rest which a node takes after reading is to blame.
- `report` took 27 s whatever the load, and also without the links' limit. The input log is 640 MB, which takes 26 s at the [25 MB/s](../docs/internals/transport.md) to which a node limits itself except on loopback.
  The earlier 2 s were measured on loopback. Forks probably meet the same limit. Lifting it on a node without a live run is the first thing to try.
- Three of 21 `cluster up` took 10 s, and the others under 1 s. Drains took 1.1 to 22 s.
- One `delete` of 1,374 called a finished run in progress, at about the time when a node came back from a cut.
- Resuming the replay at tick 3.17 million stood still for about 40 s.

## The targets

Rows without a link were measured here. Those marked * had their data in memory.

| target | figure | for a miss, the measured designs |
|---|---|---|
| repairs and readers make no paced tick late* | 0 of 54,782, beside `digest`, `gather` and a repair of a run of 470 MB. Readers raised refused samples from 0.1% to 1.8% | |
| a sweep of 20 seeds fills the cluster* | three runs at once on all 12 nodes: 42 s, where 35 is the least | |
| an added node is a spare within seconds | [0.3 to 0.7 s](joining-and-draining.md) | |
| replacing every machine: no late tick* | 0, while all three were replaced twice | |
| and no refused sample* | **Not shown**: 0.52%, against 0.47% before and after. Of all refused, 94% were sent late. [None in 80 simulated runs](joining-and-draining.md) | [A shared sync](leaders-that-stall.md) took simulated runs with late ticks from 15 of 151 to 8 |
| a lost module is recomputed | [built](recomputing-lost-modules.md), and not tried here | |
| memory keeps to a budget | [at most 205 of 212 MiB](bounded-memory.md#memory) | |
| a window in 0.5 s | 0.05 to 0.23 s, for six tables at four places | |
| `report` in 2 s | **Missed**: 27 s | [For an unpaced hour](long-runs.md): 9.5 s, 2.3 with buffered reads, and 1.9 with decoding on other threads |
| a fork in 15 s | **Missed**: 6, 28, 48 and 70 s at 3, 35, 67 and 99% of the run | [For an unpaced hour](long-runs.md#snapshots-by-default): 8.3 to 8.8 s from default snapshots, and 7.4 to 8.9 with a search of the log too |
| `gather` and repair at half speed | **Missed** in two of six cases: 0.46 and 0.38 | [Turns by chunk or by answer](bounded-memory.md#speed): 5.2 and 2.4 s. A parcel for each file or shared parts: 9.5 and 3.7 s |
| 400 nodes within twice the cost of 40 | [Met](four-hundred-nodes.md), but **missed** for one node's connections: 400 against 28 | none |
| their `status`, `stop` and `resume` in 3 s | [at most 1.1 s](../docs/operations/performance.md#400-nodes) | |
| the soak's history is right | 15 of 15 checks | |
| its late ticks | 123,270, or 3.7% | |
| its longest gap: 20 ms | **Missed**: 1,501 ms, and 21 ms* | [A patient leader, and the log in packets](leaders-that-stall.md). Neither was made for a disk that stalls under all members |
| its memory stays flat | **Missed**: about 0.5 MB a minute | none |
