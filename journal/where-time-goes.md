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
