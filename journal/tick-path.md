# The tick path

## The problem

On 40 machines taken as they came, the release fell behind for good with the full `lab` while two thirds of its cores were idle. A hop woke the node's thread,
a worker, up to six helpers and the node's thread again, and a step began only when its last frame was in. The journal's earlier attempts had all tuned that
design ([catching up](catching-up.md)).

## The design

| option | for | against | |
|---|---|---|---|
| one lock for the whole node, with workers running completions | a small change | coordination holds the lock, so it can still delay a tick | not built |
| a second thread for frames only | simple | still two wake-ups in a hop | not built |
| **a second state machine that the compute threads run** | one wake-up in a hop; shares nothing with the node's thread | the runner and the tail need a protocol between them | built |
| threads that spin and never sleep | no wake-ups | see below | tried |

All idle threads sleep in one `epoll`, which wakes one of them for each event, so the thread that gets a packet also computes. Receiving and sending are outside
the lock. The pool has one thread more than may compute, or a long job would leave nobody to listen.

The runner and its copy talk only by messages (`runner_orders.h`), which the seeded simulation delays and interleaves like any others. It passed 40 seeds at its first build.
Closing a block became a job of its own, after the frames have left.

## How it was measured

Set 1: 40 virtual machines of 8 cores, MTU 1,500, two copies, the rover, `lab --seed 21`, runs of 2,500 ticks unless stated. The figure is wall seconds for a simulated one. Variants
were environment variables in a throwaway patch, and took turns. The release took 1.31 to 1.58 in eight runs. **One variant's runs differ by up to 0.25**, since which machines are bad changed
within a minute: one lost 0% of its time in a survey and was the worst of all ten minutes later. So only large differences below mean anything.

## First result: worse than the release

| | s a second | cores | messages a tick | thread time for a tick, ms |
|---|---|---|---|---|
| the release, 40 nodes | 1.31 | 138 | 342 | |
| the new path, 20 nodes as placed | 1.56 | 156 | 475 | 1.78 |
| on all 40 | 1.45 | 199 | 681 | 2.07 |

Two causes.

**Every packet was sent twice.** A node repeats its packets once it has missed one. With two threads receiving, a repeat can be opened before its original, which
counted as a loss, so repeating never ended. I ran two whole series (24 runs) without seeing that half the messages were repeats, and had to throw them away. The
fix alone took messages from 482 to 239 a tick on 28 nodes.

**Hurrying cost more than it gained.** A late step asked for enough threads to finish in 0.25 ms.

| 28 nodes | runs | s a second | thread time, ms | step, ms | round trip, ms |
|---|---|---|---|---|---|
| one thread for each step (and messages held for up to 5 ms) | 1 | 2.41 | 1.13 | 1.14 | 3.8 |
| allowance 0.7 ms | 9 | 1.23 to 1.50 | 1.44 to 1.60 | 0.74 to 0.80 | 3.5 to 4.6 |
| 0.55 | 6 | 1.31 to 1.44 | 1.66 to 1.71 | 0.76 to 0.81 | 4.0 to 4.7 |
| 0.5, with long links sent early | 3 | 1.37 to 1.53 | 1.69 to 1.78 | 0.78 to 0.83 | 3.9 to 4.8 |
| the same, with early sums | 3 | 1.57 to 1.73 | 1.70 to 1.91 | 0.57 to 0.77 | 3.7 to 5.4 |
| 0.7, long links early, no message held | 3 | 1.36 to 1.58 | 1.54 to 1.56 | 0.78 to 0.80 | 3.7 to 4.7 |
| 0.7, every late peer hedged | 1 | 1.36 | 1.46 | 0.77 | 4.1 |
| four or five threads that spin, allowance 0.4 | 3 | 1.36 to 1.60 | 1.35 to 1.46 | 0.68 to 0.78 | 4.1 to 4.6 |
| five, spinning and pinned | 2 | 1.20, 1.32 | 1.36, 1.40 | 0.60, 0.64 | 3.5, 4.1 |
| five or six, spinning and pinned, with early sums | 2 | 1.45, 1.42 | 1.54, 1.77 | 0.48, 0.55 | 4.4, 4.8 |
| pinned, sleeping | 1 | 1.35 | 1.47 | 0.72 | 4.0 |
| four threads held to five cores | 1 | 1.33 | 1.26 | 0.80 | 3.4 |
| two ticks in each job, against one (a later engine) | 3; 3 | 1.29 to 1.35; 1.22 to 1.41 | 1.43 to 1.48; 1.40 to 1.46 | | |

Asking for more threads did not even shorten the step: with three modules on a machine they compete for the same cores, and each more costs a wake-up. Spinning with pinning
may be a little quicker, but took 170 to 182 cores against 131 to 146, so it is not kept. Hence `Effort`: a node hurries, and sums early, only while under 60% of its threads are needed.
**So on these machines the full `lab` does not compute while waiting**; lighter loads do.

20 nodes gave 1.45 to 1.70, 34 gave 1.40 and 1.43, and all 40 gave 1.61 and 1.70. One copy on the best 20 gave 1.37, so the second copy's work is not what limits it.

## Where a region's time goes

`perf` on one good machine with three modules: the engine 31% of the 8 cores, the kernel about 10% on the compute threads (interrupts for waking, and the `epoll` mutex), the network's
tunnel and its drivers 8%, the tick path's own code about 1%, and the node's thread 0.6%.

| a region's tick, ms of thread time | |
|---|---|
| the engine alone, one thread, never sleeping | 0.6 to 1.6, about 0.9 on the median machine |
| in a run, on one thread | 1.1 |
| in a run, shared by two or three threads | 1.4 to 1.5 |
| with sockets, turns and waking (cores over 80 copies) | 1.6 to 1.7; the release 1.7 to 1.85 |

## The floor

To tell the network's part from the engine's, I ran a tiny `lab` whose steps were padded to a constant time, on 28 nodes.

| step, ms | padded by | s a second | late |
|---|---|---|---|
| 0.14 (a real `lab` of 20,000 neurons) | | 1.00 | 1.5% |
| 0.37 | spinning | 1.00, 1.01 | 42%, 5% |
| 0.7 | spinning | 1.05 to 1.09 in four runs | |
| 0.7 | sleeping | 1.03, 1.08 | |

So on this set even a step that never varies and costs no processor time misses real time at 0.7 ms, and 0.35 ms is the edge. The real engine's 0.67 ms, which varies with the
host, gives 1.22 to 1.35. The model that motivated this work assumed machines that never stall, and half the computing. What would close the gap is a region at about a third of today's cost.

## Wrong guesses

- That batches on long links made every link nearly critical, so that sending them early would help. It sent more and gained nothing measurable. Riding along, which is free, is kept.
- That sleeping was the enemy on a shared host. Spinning changed little.
- That the hop's wake-ups were the main loss. They are now 0.04 ms, and `lab` gained only about a seventh.

## On one machine it lost

The issue's two local rows, on the idle Zen 3 (8 nodes of 3 threads, 20,000 neurons a module). Here a step takes 0.2 ms, so waking is as dear as computing, and 32 virtual cores are nearly full.

| | `lab`, 2+1: s a second; cores | `tight`, 2+0.5 |
|---|---|---|
| the release, in two series | 1.00 to 1.03; 21 to 22 | 1.24 to 1.34; 21 to 23 |
| the first version (9d438ff) | 1.19; 26 | 1.27; 26.5 |
| no thread woken for a packet while a brief job runs | about 4 cores fewer | |
| and no hedging of late peers | 1.00, 26 to 30% late; 21 to 22 | |
| kept (ce0bda2): that muting, hedging that backs off unless the twin is quicker, two ticks in a brief job | 1.00 to 1.03, 35 to 99% late; 22 to 24 | 1.30 to 1.33; 27 |

The release was 3 to 44% late in that last series. With 2,000 neurons a module both keep time, but the new path takes 4.4 to 5.0 cores against 4.0 to 4.2 for `lab`, and a burst is
60 to 65 ms late against 33 to 38. The release's one thread took many packets at each waking and batched by accident. Here each packet can wake a thread, and a step that is free to begin waits
0.25 to 0.7 ms for one. **This is a regression for small modules, and it is not solved.** The next design to try: while steps are brief, one thread keeps the sockets and polls them.

## Set 2

40 new machines; bare ping under load 3.6 ms on the median one (2.0 to 5.3), 0 to 11% stolen. ce0bda2 against the release, in turn, seeds 51 to 53, 8,000 ticks.

| `lab` | s a second | cores | samples accepted, % |
|---|---|---|---|
| as placed, on 28, 35 and 30 nodes | 1.39, 1.62, 1.65 | 142, 164, 148 | 93.1, 95.8, 99.8 |
| the release, on 40 | 1.52, 1.45, 1.42 | 148, 147, 144 | 87.2, 94.4, 99.4 |
| the last two seeds again, held to 28 nodes | 1.66, 1.41 | 153, 143 | 96.3, 99.2 |

So the seventh that set 1 showed did not repeat: over both sets the means are 1.47 and 1.48. `tight` gained a tenth on both. Half a round trip is 2.0 to 2.5 ms on the median node, of a hop's 3, and
the slowest node's is 3.7 to 5.6. No 5-minute run was made on this set, as the short ones already fell behind.

Twenty minutes later the set was worse: the rover's machine pinged at 5.3 ms and lost 15%. `lab` with 20,000 neurons then took 1.00 with 7.8% late on the 28 nodes that the survey chose, all but one
tick of that for the input log, against the release's 1.15 on all 40. Forced onto all 40, with four readers and a power cut, it took 1.43; its readers and its replay agreed. One run each.
That points to the choice of machines as the larger gain, but these runs differ in too much to show it.
