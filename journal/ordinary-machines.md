# A profile of ordinary machines

## Problem

On 40 shared virtual machines the release took 1.3 to 1.55 s a second for `lab`. Nothing cheaper showed it: `--link-delay` gives all nodes
the same bounded delay, and so did the simulation's timed modes. Each idea needed a cluster.

## What was built

One model, `OrdinaryMachine`, serves both `--ordinary SEED` and `myelin_sim --mode ordinary`. It is a pure function of a seed, a node and the time,
so TCP, UDP and the stalls of one node agree without sharing anything between threads.

| | real sets of 40 | the profile |
|---|---|---|
| round trip, median machine | 3 to 4.5 ms | 3 ms before stalls; a unit test holds its pings to the real range |
| worst machine | 6 to 12 ms | 8 ms before stalls; the same |
| a ping's p90 and p99 over its median | about 1.8 and 2.9 | 1.7 and 3.2 each way, and stalls on top |
| stolen time | 0 to 25%, a few at 60% | the same, rising with the round trip |
| which machines are bad | changes within a minute | drawn anew every 40 s |

The lengths of stalls, 2 and 8 ms, are a guess: only their sum was measured. A delay holds for 3 ms. Drawn for each turn, it would
drift to its tail, since messages to one peer keep their order. A local stall is a sleep in the tick path's turn, so jobs under way go on.
In the simulation a job takes the threads that it asks for, at 1.4 ms in all in place of 1.1. Preparing a step gains nothing there.

## How near it comes

Seconds for a second. The simulation ran four sets (seeds 0 to 11) for 2,000 ticks each. The release has no such switch, so only the rebuilt tick path can be compared.

| | release, real | rebuilt, real | simulation |
|---|---|---|---|
| `lab` | 1.3 to 1.55 | 1.22 to 1.35 | 1.00 to 1.01, with 37% of ticks late |
| `lab`, with steps held at 0.7 ms and no load | | 1.03 to 1.09 | as above, since its steps are like that |
| a tenth of the work | 1.00, with 17% late | | 1.00, none late |
| `tight` | 2.2 to 2.7 | 2.05 | up to 1.29, all late |

The simulation accepted every sample. Locally, with 2,000 neurons a region on 8 nodes of one thread, `--ordinary 1` and a busy host, one run each of 5 s:
`lab` kept pace with 4% late and `tight` took 1.14; both accepted 99.8% of samples or more.

So the profile orders the models rightly and misses the target for `lab` and `tight`, as real machines do, but it is too kind: it does not reproduce `lab`
falling behind for good. It is near the real run without load. Likely causes, none of them tested: real delay grows with a machine's own load, a real job waits
for its slowest thread to wake, and the simulation's placement knows each machine exactly. The profile was not tuned to close the gap, since a fitted
constant would hide which of these matters.
