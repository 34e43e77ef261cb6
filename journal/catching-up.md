# How fast lost time comes back

## The problem

On a first set of 39 machines the full `lab` had no late tick in 5 minutes, but made lost time good at only 0.77 ms a tick. On a second set of 40 it
sometimes fell behind for good: with seed 13, two runs of 5 s had 93% and 99.6% of their ticks late, and a third had 0.04%. These machines needed 118
cores for what had taken 98.

## How it was measured

A throwaway patch moved the run's start 600 ms into the past. The **pace** is the wall time of a tick while that is made good, over about 1,400 ticks. Under
1 ms the run catches up. Variants took turns, with seeds 11 to 13. The patch also summed up each node's jobs and frames:

| while catching up, mean µs | quickest node | usual | slowest |
|---|---|---|---|
| a job of one tick, beside the node's other module | 413 | 500 to 750 | 1,168 |
| a frame, from its sender to this node's thread | 851 | 1,000 to 1,600 | 2,748 |
| a due frame waits for its message | | 70 to 270 | |

Both times rise with the time that the host takes from the machine. In one run most lost under 1% of their processor time, and the slowest 11%.
So a hop of a 2 ms loop takes about 2.5 of its 3 ms, and the worst of many such hops sets the pace.

## What did not help

Mean pace, with the runs' range. Each block was one series; the machines drifted between them.

| variant | runs | pace |
|---|---|---|
| 6 threads: as it was | 4 | 0.98 (0.93 to 1.00) |
| senders first, see below | 4 | 1.00 (0.96 to 1.03) |
| twins only for links of reach 5 or less | 4 | 1.03 (1.00 to 1.08) |
| smaller batches on long links | 4 | 1.01 (0.99 to 1.05) |
| a message to a peer every 1 ms, not 0.6 | 4 | 0.99 (0.94 to 1.03) |
| a module on at most four threads | 4 | 0.97 (0.92 to 1.02) |
| **no limit on asking twins** | 4 | 0.94 (0.91 to 0.98) |
| | | |
| no limit, again | 3 | 0.93 (0.91 to 0.97) |
| and all threads spin for 150 µs between jobs; only the job's own | 3; 3 | 0.96; 0.93 |
| and twins are asked after 0.1 ms; after 1.2 | 3; 3 | 0.96; 1.00 |
| and messages never wait for a second module | 3 | 1.04 |
| and four threads; and senders first | 3; 3 | 1.02; 1.03 |
| | | |
| 7 threads, no limit | 3 | 0.90 (0.86 to 0.93) |
| and one job for all ticks in hand, with frames leaving after each | 3 | 0.92 (0.87 to 0.94) |
| the same with no waiting, four threads, eight shares, or spinning | 3 each | 0.91, 0.90, 0.89, 0.90 |

I had expected waking the threads to be the loss. No variant that kept them awake gained anything.

## What did: spending messages

The limit on asking twins was made for runs that their messages had made late. In a late run every node waits for many peers, so its three suspicions went
to whichever it waited for first, and the slow machine was never passed by.

| 7 threads | runs | pace |
|---|---|---|
| as it was | 6 | 0.96 (0.92 to 1.05) |
| no limit | 6 | 0.93 (0.87 to 0.99) |
| and twins after 0.25 ms | 6 | 0.91 (0.86 to 1.02) |
| no limit, and half the ration and the wait | 6 | 0.90 (0.86 to 0.96) |
| | | |
| all of those | 5 | 0.87 (0.83 to 0.90) |
| **with twins asked at once** | 5 | 0.85 (0.80 to 0.90) |
| with no ration or wait at all | 5 | 0.87 (0.82 to 0.90) |
| with senders first | 5 | 0.88 (0.86 to 0.91) |
| with long jobs and eight shares | 5 | 0.85 (0.80 to 0.89) |

Within one series lost time came back nearly three times as fast, and in the next, asking at once added a sixth. A run that is on time is unchanged: in three pairs of 6 s, 1.8, 0 and 0.07% of ticks were late with both, and
messages rose from 190 to 196 a tick. `tight` lost: 1.55 s a second against 1.40, with 767 messages a tick against 480. Its placement has 0.24 ms of computing to a
message and `lab`'s 0.35 to 0.37, so a run is generous from 0.3 on. That line rests on these two models alone.

## Senders first (lost)

Only 15% of a region's neurons project, and they lie in 3 of its 16 blocks. So a late module computed those first, handed their frames to the node's thread, and
computed the rest while they travelled. It is in 95f480f, with tests in 05a2787, and was removed in 0125f32.

Frames did leave after about 0.35 ms instead of 0.57. But the step grew to 0.64 ms for its second meeting of threads, and the run used 5 to 10% more cores, on machines
whose network needs those cores too.

| `tight --even`, seconds a second | seed 11 | 11, no twins | 11, three threads | 12 | 13 |
|---|---|---|---|---|---|
| whole steps | 1.42 | 1.66 | 1.43 | 1.58 | 1.49 |
| senders first | 1.33 | 1.53 | 1.39 | 1.68 | 1.66 |

It won three and lost two there, and lost all three series of `lab` above. Thirteen other settings for `tight` gave 1.22 to 1.60. The best were one copy, and fewer, fuller machines.
On the slowest receivers a frame took 2.1 to 3.7 ms at 17 messages a tick, and the tunnel's process was busy for about 25 s of the first two minutes.

## The burst

With 40 machines and 7 threads it was 669 to 772 ms late in six runs, against 863 before, and 950 with 6 threads. It took 4.9 and 6.2 s to make good, and over 9.8 s with a machine dead.
To be on time within 1 s from there would take a pace of 0.3, which is less than a step's time.

Why [halving the copies](slowest-ticks.md#the-burst-half-the-copies-first-lost) gained nothing, I now think, is that placement pairs a fast machine with one half as fast.
The fast one does two modules in the time that the slow one needs for one. I did not measure that.

## A wrong verdict

After a burst, three nodes at once were called too slow, when the run was only 80 ms late. Any run between 32 and 250 ms late did that after 2.5 s: every copy was
behind the clock, and the twin was only required to be within 250 ticks. My first fix compared the copy with its twin's last report, which is up to 45 ms old. It
missed a sluggish node in 1 of 2,000 simulated failures. Now the twin must have been within 16 ticks of the clock when it reported.

The independent check then found 2 of 2,000 other seeds failing. Taking blocks sooner kept a sluggish copy 10 to 53 ticks behind, and so over the limit of 32 for only half the time.
That limit had always been wrong: a copy that stays 20 ms late cannot hide a failure, and was never replaced. It is now 8, and both lags are taken at the time of their reports.
The slowest replacement in the manual's 2,000 seeds fell from 4.8 to 2.9 s. Busy machines will be replaced more often, which I have not timed at full size.
The full-size runs were made before these fixes, and before those of
[memory when late](memory-when-late.md).

## Every other run on the second set

40 machines, the rover, no readers and no replay unless stated.

| run | late | worst, ms | note |
|---|---|---|---|
| `lab`, 3 to 6 s, before generous runs | 0, 0.12, 0, 0.04, 2.0, 39, 0.04, 93, 99.6, 0.04% | -1.7 to 705 | 6 threads; six of them with senders first |
| the same on 3 and on 2 threads a module | 84, 98% | 449, 881 | |
| 4 s, no limit on twins and nothing else | 46, 0% | 103, -1.0 | |
| 33 s, generous, `--lead 5` | 0.27% | 2.4 | no period of 32, 2,000 or 4,096 ticks |
| 80 s with five faults, readers and a replay | 6.8% | 92 | see below |

The last was the first run with faults. To find the leader, I had every machine start Python and ask for the status, twice. Its two long spells, of 77 and 92 ms, began
at those moments and before the faults. Within 3 s after a fault the worst were 11 and 19 ms, and spells without any cause of mine reached 13. The next run, which is in
the manual, struck known nodes, and I did not repeat it.

## A third set of machines

At 5ffa26c I got 40 machines whose hosts took under 0.1% of their time, and ran seed 7106, which nothing was tuned on. `lab` needed 71 cores on them, against 98 and 114, and every row of the
target for 40 machines was met. **That is mostly or wholly the machines**: little that bears on speed had changed since the second set, and I ran no older commit there.
Their round trip was under the target's range, so after two runs I added delay to the network.

| run, in order | round trip, ms | readers and a replay | ticks late | worst, ms | note |
|---|---|---|---|---|---|
| `lab`, 10 s | 1.0 | no | 0 | -0.7 | |
| `lab`, 300 s | 0.8 | readers only | 23 | 6.7 | record within 47 ms |
| `tight`, 8 s | 1.5 | no | 0 | -4.7 | |
| `burst`, 9.5 s | 1.2 | no | 1,086 | 462 | on time 0.99 s after its end |
| `tight`, 60 s | 1.2 | yes | 2 | 0.3 | |
| `burst`, 30 s | 1.2 | yes | 3,049 | 428, 415, 420 | 0.95, 0.90, 0.91 s |
| `lab`, 100 s, five faults | 1.5 | yes | 2 | 1.0 | both as the slow member's modules moved |
| `lab`, 300 s | 1.5 | yes | 19 | 9.0 | one spell, in a 2 ms loop |
| `burst`, 42 s | 1.5 | yes | 3,863 | 379, 443, 413, 405 | 0.83, 0.93, 0.87, 0.85 s. A node of the tightest loop was killed 150 ms into the third |

With the limit of 8 ticks, the only verdict of "too slow" in these 14 minutes fell on the node that I had slowed.

One thing is unexplained. In the run with faults, a machine that I had not touched was silent for just over 750 ms, 5 s from the nearest fault. No tick was late for it. Its log is empty
there, and its peak memory in that run was 354 MB, where most nodes reached 190 to 270 MB and two at 317.
