# Where the main job's time goes

The main job is the full `lab` with two copies, the rover and four readers. *Ordinary machines* are virtual, with 8 shared AMD cores and a network that is a user-space tunnel: its MTU is 1,500, and an idle round trip takes about 2 ms.
Their speeds differ by a factor of two and change by the minute. A machine is *bad* in a second in which its host steals over 20% of its time.

## 0.3.0 (12b0619e)

One run of five minutes, seed 11, on 36 ordinary machines. The readers had a machine of their own, and one of them read every module. The build had a trace of each tick patched in.
Its first 30 s were replayed and were equal, and so were one module's record and what its live reader got.

| | measured | the limit, and its count |
|---|---|---|
| late ticks; the worst | 11.3%; 744 ms | none: the job needs 24 good machines, and every second had 26 or more |
| a simulated second, unpaced | 0.70 s, and 0.80 for the replay | about 0.4 s, from a loop of reach 3 across machines at 1.1 ms a hop |
| cores | 92 | about 40: two copies of 38.9 million events a tick at 0.4 ns, and of 8 million cells at 0.6 ns |

| phase | half | 90% | last | |
|---|---|---|---|---|
| nodes have the run | 2.18 s | 2.20 s | 2.32 s | the command's survey and plan |
| nodes have built it | 2.33 s | 2.34 s | 2.36 s | building needs 0.2 s |
| modules finish a typical tick | 8.3 ms early | 8.0 ms early | 7.8 ms early | the lead is 8 ms |
| modules finish the slowest 1% of ticks | 529 ms late | 532 ms late | 535 ms late | the tail within a tick is short, since all wait together |
| the command returns after the last tick | | | 0.1 s | |

| request | typical | slowest 1% |
|---|---|---|
| a tick becomes readable | 57 ms | 3.2 s, and 4.8 s at p99.9, where 200 ms is promised |
| an actuator's value arrives | 7 ms early | 530 ms late |

1.17% of the samples were refused, though five in six of those had left in time. The rover's own machine had 6% of its time stolen.

The cores of a machine that computes, as a mean over the run:

| computing | sending, waking | receiving | logs, saving, readers | disk | network and kernel | stolen | idle |
|---|---|---|---|---|---|---|---|
| 39% | 4% | 2% | 1.4% | 0.4% | 13% | 7% | 33% |

Such a machine sends 15 packets a ms, or 10 MB/s, and writes 13 MB/s. While the run is on time, its idle cores wait for the pacer. While it loses time, the critical path waits for frames for about 60% of it, computes for 40%, and waits for a thread for 2%.

### Why the last were last

- Machines were bad in 14% of the seconds in which they computed. One that is bad is still so after 3 s in 70% of cases, and after 10 s in 49%. Six of 28 were bad in over a quarter of their seconds, and twelve in at most 4%.
- The planner fills a machine to 70%, so a bad one's copies fall behind. They trailed their twins by over 8 ms in 0.5% of ticks on a quiet machine, in 22% with 20 to 35% stolen, and in 77% beyond that.
- Six spells of 1 to 11 s held 82% of the late ticks. In each, the twin of the machine with most of the critical path was bad, while five to eleven good machines stood idle. The other 113 spells made 2.1% of all ticks late.
- A third copy, a lead of 13 ms, more machines to choose from and spinning cores did not help.

So the machines mostly waited for a few slow ones, and the cure is to move their work, often and cheaply. A cheaper region gives a bad machine the headroom to last until then.

## Questions that only separate machines answer

One machine shows neither a host that steals time nor what a module's state costs on the wire. So 36 ordinary machines, and two more for the rover and the readers, are to say:

1. Do the controller's measurements tell bad machines from good ones there, also while they are idle?
2. How long does a move take at full size, and does it make ticks late?
3. What do the moves and the cheaper region gain, each alone and together, in turn with 0.3.0?

## With guests, the third disk, the new controller and short sums

The third run of five minutes below, at 51e9b12c. `myelin report` gave every figure.

| | measured | the limit |
|---|---|---|
| late ticks; the worst | 0.78%; 52 ms | none: seven to eleven good machines stood idle in the six longest spells |
| the unpaced replay | 0.79 s a second | about 0.4 |
| cores | 96 | about 40 |

| phase | half | 90% | last |
|---|---|---|---|
| nodes have the run | 2.18 s | 2.20 s | 2.21 s |
| nodes have built it | 2.35 s | 2.37 s | 2.39 s |
| modules finish a typical tick | 8.3 ms early | 8.2 ms early | 8.0 ms early |
| the slowest 1% | 6.9 ms early | 3.6 ms early | 1.8 ms early |
| the slowest 0.1% | 16 ms late | 19 ms late | 21 ms late |

A tick was readable after 38 ms, and the slowest 1% after 80. An actuator's value came 7.6 ms early, and the slowest 1% 1.9 ms early. Of 1,255 refused samples, 109 had reached some member in time.
The longest gap was 21 ticks, so by the target's rule this run does not count, though its rover had 8% of its time stolen.

| computing | sending | receiving | logs and jobs | disk | network and kernel | stolen | idle |
|---|---|---|---|---|---|---|---|
| 33% | 3.3% | 1.8% | 1.4% | 0.4% | 12% | 3.3% | 45% |

A machine sent 8 packets a ms, or 7.6 MB/s, and wrote 11 MB/s. While the run lost time, its critical path waited for frames for 59% of it, computed for 30%, was stalled for 7% and waited for samples for 4%.

**Why the last were last.** There were 32 spells, the longest of 470 ticks, and 82% of the late ticks were put down to a slower machine. In the six longest both twins lost 16 to 35% of their time. The spells of seconds are gone. What is left is shorter than a move,
whose median was 1.4 s in each of the three runs, with 90 to 102 moves and 7 to 19 called off. So the next gains are a quicker move, and leaving a machine before its twin turns bad too.

### Every run

Set 1 was all Zen 4, on which a module's tick took 2 ms of thread time and a busy round trip 6 to 8 ms. Nothing kept pace. These had 60,000 ticks:

| | s a second | cores | readable at p99.9, ms |
|---|---|---|---|
| 0.3.0 | 2.39 | 186 | 2,138 |
| an early controller. It ran unpinned, since an idle node of 0.3.0 held the cores | 1.58 | 162 | 385 |
| the same with short sums, pinned | 1.39 | 153 | 319 |

Set 2 was Zen 5, wherever it was looked at. The runs are in their order, and the round trip's median was 2.2 to 2.9 ms.

| | s | late, % | worst, ms | readable, ms | cores |
|---|---|---|---|---|---|
| a009b4dc, with no remembered past | 40 | 4.4 | 35 | 181 | 103 |
| 0.3.0 | 60 | 0 | | 1,409 | 98 |
| a009b4dc | 60 | 0.04 | 3 | 129 | 100 |
| with `--stay` | 60 | 0.76 | 13 | 264 | 96 |
| with `--full` | 60 | 2.1 | 65 | 136 | 98 |
| with `--no-reserves`, and so no third disk | 60 | 0.56 | 16 | 331 | 98 |
| 0.3.0, under a profiler | 20 | 0 | | 190 | 98 |
| a009b4dc, under a profiler | 20 | 1.15 | 35 | 133 | 99 |
| a009b4dc | 300 | 0.32 | 38 | 198 | 98 |
| 0.3.0 | 300 | 6.2 | 391 | 408 | 100 |
| a work tree from about a009b4dc | 300 | 2.0 | 32 | 127 | 101 |
| 0.3.0 | 300 | 6.8 | 267 | 364 | 102 |
| 51e9b12c | 300 | 0.78 | 52 | 108 | 96 |
| 0.3.0 | 300 | 11.4 | 1,313 | 379 | 100 |

The second new run of five minutes was meant to try the [cautious controller](bad-weather.md), but its program was older than that change, which so has never run at full size.
In that run and the third, all 40 modules equalled their replay. In the others only one module's record was compared, with its live reader's.
`computed_once` was 0.002 to 0.005 in the long new runs, and 0.014 and 0.027 in the first two of 0.3.0.

One short run of each lever only shows a direction. 0.3.0 had no late tick in both of its short runs, so moving may cost something in calm weather. Five minutes with `--arms stay_put` would tell.

### Short sums gain nothing on Zen 5

A module's tick took 1.02 ms of thread time in 0.3.0 and 1.03 now, in the two runs under the profiler. On one node, the adding loop had 32,000 samples and now 31,100, and drawing rose from 8,000 to 9,700.
`engine_bench` on `region`, twice on each of four of those machines, took a median of 0.49 s a second in 0.3.0, 0.45 now, and 0.48 with the decoding spread among the adds. With seven at once it took 0.60, 0.54 and 0.62. Single runs differed by more than that.
So the gain of 0.84 on Zen 3 and Ice Lake shrinks on the cores that the main job runs on, and is gone inside a node, where seven threads share each module.

## The next questions for separate machines

4. What does the [streamed kernel](a-tick-inside-a-node.md) gain in the full `lab`, and which loops does the plan still cut?
5. What do the short spells consist of, tick by tick, and what bounds the rate at which lost time comes back?
6. What do quicker moves and each of the controller's levers gain there?

## With the streamed kernel, hedges, head starts and the second policy

Five sets of 36 machines in two hours were all Zen 4, or partly Zen 3 in the last, with busy hosts, and on none did the full `lab` keep pace. So the share of late ticks says nothing here, and the question of what these changes gain on Zen 5 is open.

| set | build | ticks | s a second | cores | a module's tick, ms | round trip, ms | readable at p99.9, ms |
|---|---|---|---|---|---|---|---|
| 3 | 55f4a297 and the streamed kernel | 90,000 | 1.10 | 133 | 1.50 | 4.6 | 233 |
| | with `--stay`, twice under a profiler | 25,000; 15,000 | 1.38; 1.26 | 143; 138 | 1.64; 1.68 | 5.4; 4.9 | 262; 416 |
| | with `--stay --full` | 25,000 | 1.46 | 139 | 1.59 | 6.1 | 377 |
| 4 | 6b4f4a12, with hedges and head starts | 60,000 | 1.01 | 128 | 1.49 | 4.6 | 215 |
| | 0.3.0 | 30,000 | 2.18 | 168 | 2.08 | 8.4 | 756 |
| 5 | 76d70a18, with the second policy | 60,000 | 1.16 | 140 | 1.66 | 5.8 | 158 |
| | the same with 120,000 neurons a module; 85% were late | 120,000 | 1.00 | 88 | 0.96 | 4.1 | 244 |
| 6 | b2c404fe | 30,000; 90,000 | 1.32; 1.14 | 134; 126 | 1.50; 1.55 | 5.6; 4.8 | 233; 215 |
| | 0.3.0 | 45,000 | 1.78 | 163 | 1.96 | 7.1 | 842 |
| 7 | b2c404fe | 30,000 | 1.40 | 172 | 1.93 | 6.0 | 160 |
| | with 60,000 neurons a module; 3.2% were late, by up to 63 ms | 90,000 | 1.00 | 58 | 0.54 | 2.5 | 140 |
| | 0.3.0 with as many; 10.6% were late, by up to 129 ms | 90,000 | 1.00 | 64 | 0.68 | 3.8 | 511 |

The rover's machine had 1 to 46% of its time stolen, and up to 41% of the samples were refused. The run of 90,000 ticks on set 6 equalled its replay in all 40 modules, and the others were not replayed. This is its table:

| | measured | the limit |
|---|---|---|
| a simulated second | 1.14 s; the replay 0.98 | about 1.0, from a loop of reach 3 across machines at 2.4 ms one way and 0.65 of computing |
| cores | 126 | about 55: a bare add takes 0.55 ns or more on these cores |

| phase | half | 90% | last |
|---|---|---|---|
| nodes have the run | 2.25 s | 2.31 s | 2.38 s |
| nodes have built it | 2.43 s | 2.62 s | 2.80 s |

The last module finished a typical tick 1.8 ms after the others, and the slowest 1% 9 ms after. A tick was readable after 80 ms, and the slowest 1% after 164.

| computing | sending | receiving | logs and jobs | disk | network and kernel | stolen | idle |
|---|---|---|---|---|---|---|---|
| 47% | 5.0% | 3.0% | 1.9% | 0.4% | 13% | 6.5% | 23% |

A machine sent 11.6 packets a ms, or 10.6 MB/s. Moves took a median of 0.54 s, and one in ten over 1.3 s; 2 of 29 were called off. `computed_once` was 0.15.

**Why the last were last.** The critical path waited for frames for 57% of the time, computed for 33%, and was stalled for 10%. It went round loops of reach 6 that the plan had cut.
A machine's round trip is its host's doing, and lasts for minutes. No [priority](hedged-slices.md#wrong-guesses), [further departure](planning-for-bad-weather.md#more-departures-again) or [other cut on the second side](staggered-cuts.md) gets round that.
In the new run of 60,000 neurons, 98% of the late ticks waited for the input log, and 4.5% of the samples were refused against 0.3.0's 0.2%. Its rover lost 15% and that one 4%, but the moving of seats is new and has not been ruled out: `--arms seats_stay` would tell.
What is left to try is to cut fewer such loops, and to give those that must be cut the machines with the shortest round trips.

## The third questions for separate machines

7. On machines that keep pace, how many ticks are late with the second policy, and what are the remaining spells made of?
8. Which of the controller's levers gain, and do moving seats cost samples?
9. What do a lost machine, a burst, learning and the uneven anatomies cost today?
10. What does each cut of the traffic, and a plan with fewer cut loops, gain there?
11. On 200 machines, does a dense brain of 400 regions keep pace, and how long does it stand when a tenth of them lose power?

## With turns, priced loops and the third policy

### Every run

Set 8 was Zen 4, and its weather changed by the quarter of an hour. Its first runs are in [the price of a packet](price-of-a-packet.md).

| build | model | s | s a second | late, %; worst, ms | cores | round trip, ms |
|---|---|---|---|---|---|---|
| 3db8ecda | `lab`, with and without `--stay`, `--even` or reserves; seven runs | 20 to 60 | 1.00 to 1.07 | 16 to 100; 60 to 1,694 | 126 to 139 | 2.8 to 4.8 |
| | 120,000 neurons a module, four runs | 30; 192 | 1.00 | 1.4; then under 0.01 thrice | 77 to 83 | 2.0 to 2.6 |
| | `lab`, in calm | 90 | 1.00 | 1.0; 21 | 121 | 2.4 |
| with turns | `lab`, in calm; twice | 90, 60 | 1.00 | 0.44, 0.56; 13 | 120 | 2.3 |
| | `burst` | 30 | 1.02 | 944 | 143 | 2.8 |
| | `lab --plastic`, `mammal`, `cerebellar` | 20 | 2.00, 1.36, 1.26 | | | |
| 3db8ecda | those three with `--stay` | 8 to 14 | 2.09, 1.54, 1.25 | | | |
| 0.3.0 | those three | 8 to 10 | 2.05, 1.52, 1.38 | | | |
| | `burst`; `lab` | 15; 40 | 1.47; 1.68 | | 165 | 5.8 |
| with turns | `lab`, just afterwards | 150 | 1.00 | 57; 1,407 | 125 | 3.3 |
| | 120,000 neurons, four nodes paused and two killed; equal to its replay | 95 | 1.00 | 4.6; 85 | 78 | 2.7 |

Set 9 was Zen 5, with turns and the new plan, at 76 to 82 cores. The runs of `lab` are in their order:

| policy | s | late, %; worst, ms |
|---|---|---|
| the second, twice | 50 | 0.14; 6. And 20.5; 309 |
| `--stay`; the second on 28 machines | 50 | 0.06; 3. And 0.15; 12 |
| the second, with `--arms stay_put`; with turns switched | 240; 120 | 4.7; 578. And 2.1; 66 |
| `--stay`, and that spread evenly over 28, in turn | 60 | 14.7, 33.6, 4.3, 1.1; up to 566 |
| an early third; `--stay`; that third again | 70 | **0.77; 53.** 6.5; 60. **0.64; 23** |
| it with a floor of 0.9; `--stay`; the same | 70 | 1.9; 30. 18.0; 798. 1.3; 103 |
| that third, with three nodes paused for 5 s and three killed; equal to its replay | 75 | 0.46; 18 |

No spell began with one of those six faults, though the longest came a second after a kill. `burst` was 676 to 737 ms late, and on time 3.0 to 4.8 s later. For 20 s, `lab --plastic` took 1.27 s a second, `mammal` 1.03, and `cerebellar` 1.00 with 44% late.

The second policy did harm: it packed groups onto busy machines, which then lost more time and were left in turn. `--arms` could not show that, or anything of its levers, since a placement outlasts a period.

Set 10 was Zen 4 with busy hosts. 20fd982a took 1.00 and 1.06 s a second for 300,000 ticks, with 79 and 99.6% late, by up to 2.7 and 19 s, on 132 and 135 cores. Between them 0.3.0 took 1.56 for 120,000, on 163.
A `check` surveyed the machines just before the second. With [turns forced on](taking-turns.md#measured), a third run took 1.29. I then gave that set back for another.

Set 11 was Zen 5. [Another entry](figures-of-earlier-versions.md#separate-machines-beside-earlier-releases) has its five runs, which are of 20fd982a: 0.19, 0.57 and 0.61% late, with 0.3.0's 28 and 25% between them.
The rover's machine was bad throughout, with gaps of 54 to 171 ticks in the new runs, so by the target's rule none counts. `computed_once` was 0.001 to 0.004, against 0.04 and 0.05.

### The table

This is the first run on set 11.

| | measured | the limit |
|---|---|---|
| late ticks; the worst | 0.19%; 52 ms | none: 9 to 15 good machines stood idle in the ten longest spells |
| cores | 83 | about 40 |

| phase | half | 90% | last |
|---|---|---|---|
| nodes have the run | 2.34 s | 2.35 s | 2.38 s |
| nodes have built it | 2.50 s | 2.53 s | 2.58 s |
| modules finish a typical tick | 8.4 ms early | 8.2 ms early | 8.1 ms early |
| the slowest 1% | 8.2 ms early | 6.6 ms early | 4.8 ms early |
| the slowest 0.1% | 1.9 ms late | 4.9 ms late | 12 ms late |

A tick was readable after 53 ms, and the slowest 1% after 109. Of 13,773 refused samples, 355 had reached some member in time.

| computing | sending | receiving | logs and jobs | disk | network and kernel | stolen | idle |
|---|---|---|---|---|---|---|---|
| 30% | 2.7% | 1.7% | 1.8% | 0.5% | 9.2% | 4.6% | 49% |

A machine sent 5.1 packets a ms, or 7.6 MB/s, and wrote 12 MB/s. Of 271 moves, 5 were called off; the median took 0.50 s, and one in ten over 0.96.
While the run lost time, its critical path waited for frames for 46% of it, computed for 33%, waited for samples for 14%, and was stalled for 7%.

**Why the last were last.** There were 17 spells, the longest of 237 ticks. The input log held up 244 of the 564 late ticks, and 632 of the third run's 1,829, and that has not been traced.
In the next three longest spells both twins lost 15 to 32% of their time. No loop of reach 6 is among the causes. Some 30 ticks are late at the very start of a run.

On Zen 4 the wall is another: a region costs 1.5 ms, so the plan must cut two or three loops of reach 6, and [the run's own packets](price-of-a-packet.md) lengthen their hops.

## The fourth questions for separate machines

12. Which step of the input log's path makes ticks late: the leader's turn, a change of leader, a sync, or the way to the module? And what does a tick without a sample add?
13. Why are the first ticks late?

[Seats on bad machines](seats-on-bad-machines.md) has the answers, and every run.

## The fifth questions for separate machines

14. Where does the time of the finished 0.4.0 go, in turn with 0.3.0 and the first working commit?
15. What does a power loss in a burst cost at full size, and does the record still equal its replay?

## With quicker seats: b94578e2

### Every run

Set 14 was Zen 5 throughout, and was the only one tried. `lab` had seed 11, the rover and four readers, of which one read every module. The runs are in their order, and the nodes were started anew for each.

| build | s | s a second | late, % | worst, ms | readable at p99.9, ms | refused, %; longest gap | the rover's stolen time, % | cores | messages a tick |
|---|---|---|---|---|---|---|---|---|---|
| **b94578e2** | 300 | 1.00 | **0.023** | 7 | 124 | 1.37; 40 | 9 | 78 | 145 |
| 0.3.0 | 75 | 1.00 | 24.0 | 1,716 | 745 | 0.04; 3 | 4 | 90 | 204 |
| b94578e2 on `burst`, with a power loss | 24.9 | 1.00 | 22.9 | 659 | 380 | 0.40; 15 | 4 | 89 | 183 |
| 50d8c52 | 10 | 1.84 | 100 | 8,343 | 8,815 | 23.4; 28 | 22 | 157 | 377 |
| **b94578e2** | 75 | 1.00 | **0.77** | 70 | 136 | 0.13; 45 | 4 | 78 | 137 |
| 0.3.0 | 75 | 1.00 | 36.7 | 1,629 | 703 | 0.20; 46 | 6 | 91 | 246 |
| 50d8c52 | 10 | 1.95 | 100 | 9,487 | 9,650 | 1.03; 37 | 1 | 167 | 370 |
| **b94578e2** | 75 | 1.00 | **0.13** | 7 | 131 | 0.85; 24 | 10 | 78 | 125 |
| 0.3.0 | 75 | 1.00 | 3.3 | 126 | 399 | 0.21; 12 | 9 | 88 | 210 |
| 50d8c52 | 10 | 1.71 | 100 | 7,139 | 2,628 | 0.13; 4 | 1 | 151 | 377 |

Over its 450 s of `lab`, b94578e2 had 0.17% of its ticks late, and 0.3.0 had 21% over 225 s. So the goal of 0.1% is **missed**, as is 50 ms in one run, and that of a tenth of 0.3.0's share is met in each pair. This is not the three times five minutes that the goal asks for.
Only `burst` was replayed. Each new run of `lab` had a gap of over 20 samples, so by the target's rule none counts. `computed_once` was 0.001 to 0.002, against 0.009 to 0.048.

**More samples were refused than under 0.3.0 in two of the three pairs,** and in the last with as much time stolen from the rover. Why is not traced. Set 7 left the same doubt, and set 13 showed no cost of the quicker seats.

### The table

This is the run of five minutes.

| | measured | the limit, and its count |
|---|---|---|
| late ticks; the worst | 69 of 300,000; 7 ms | none: 10 to 15 good machines stood idle in every spell |
| a simulated second, unpaced | 0.70 s for the replay of `burst` | about 0.4, as counted for 0.3.0 above |
| cores | 78 | about 40, likewise |

| phase | half | 90% | last |
|---|---|---|---|
| nodes have the run | 2.49 s | 2.50 s | 2.51 s |
| nodes have built it | 2.80 s | 2.83 s | 2.89 s |
| modules finish a typical tick | 8.4 ms early | 8.3 ms early | 8.1 ms early |
| the slowest 1% | 8.3 ms early | 7.4 ms early | 5.9 ms early |
| the slowest 0.1% | 7.5 ms early | 4.9 ms early | 2.8 ms early |

| request | typical | slowest 1% |
|---|---|---|
| a tick becomes readable | 49 ms | 106 ms |
| an actuator's value arrives | 7.7 ms early | 0.3 ms late |

Of 4,123 refused samples, 691 left late and 3,432 were held up on their way, which is 1.1% of all against a goal of 0.2. Only 94 had reached some member in time.

| computing | sending | receiving | logs and jobs | disk | network and kernel | stolen | idle |
|---|---|---|---|---|---|---|---|
| 29% | 2.7% | 1.6% | 1.7% | 0.5% | 8.2% | 4.6% | 52% |

A machine sent 5.0 packets a ms, or 7.4 MB/s, and wrote 12 MB/s. Of 275 moves, 10 were called off; the median took 0.50 s, and one in ten over 1.0. Seats moved 19 times.
While the run lost time, its critical path waited for samples for 33% of it, computed for 31%, waited for frames for 30%, and was stalled for 5%. Otherwise the idle cores wait for the pacer.

**Why the last were last.** There were five spells, of at most 26 ticks, and none at the start. The input log held up 30 of the late ticks, one module on a slower machine 23, and slow links 16.
The run with 0.77% shows what stands in the way. One spell had 574 of its 581 late ticks: both machines of three modules lost 35 and 18% of their time. The first move away had been ordered just before it began, and the two took 1.0 s each.

### A power loss in a burst

Only this run had the nodes' data on a slower disk, which drops unsynced writes with the power. The machine computed three modules and had no seat.
It lost its power within 0.4 s of the second burst's start, while that was being computed, and was called failed at saved tick 15,072. It stayed off until the replay had ended.

| burst | worst lateness, ms | on time after, s | goal, both **missed** |
|---|---|---|---|
| at tick 5,000, with no fault | 574 | 2.0 | 500 ms, 1 s |
| at 15,000, with the loss | 659 | 3.4 | 500 ms, 2 s |

*On time* is 200 ticks in a row that are at most 10 ms late. All 24,900 ticks of all 40 modules equalled the replay, and the three readers of one module each had the same digests.
