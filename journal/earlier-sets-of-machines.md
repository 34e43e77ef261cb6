# Late builds of 0.1.0 on separate machines

These figures stood in the manual until [newer ones](on-separate-machines.md) replaced them.

Two copies, the rover and a lead of 8 ms, on sets of 40 virtual machines that are taken as they come. Each has 8 shared cores of an AMD EPYC (Zen 5), of which 7 compute, and their network
is a user-space tunnel with an MTU of 1,500. The rover and the four readers have a machine each, which leaves 35 nodes. **The figures depend on the hosts' other guests.**
The *prototype* is a separate program of the same engine and design, without saving, recovery or a rover.

## The full `lab`

The goals are at most 0.1% of ticks late and none over 10 ms for 5 minutes, on 100 cores, with over 99.8% of the samples accepted. Each column is one run of a late build of 0.1.0, on a set of its own.

| | Quiet set | Noisy set | Noisy set |
|---|---|---|---|
| length, s | 150 | 300 | 300 |
| bare ping under load: median, p90, ms | 1.4, 1.8 | 1.8, 3.2 | 1.7, 2.5 |
| the prototype, for 6 s: ticks late | 0.05% | 0.83% | 0.55% |
| ticks late | 0.015% | 0.75% | 13% |
| worst lateness; as the rover saw it, ms | 5; 4 | 41; 40 | 115; 111 |
| samples accepted | 99.99% | 99.97% | 98.3% |
| readable at p99.9, ms | 76 | 132 | 112 |
| cores, on 24 to 28 machines | 102 | 113 | 115 |
| messages a tick | 194 | 221 | 217 |
| blocks that only one copy computed | none | 0.1% | 0.1% |

So it keeps pace on all three, and **misses** the goals on noisy machines. Only the second run was compared with a replay and four readers, and all were equal. The first was of a trial build: it had no [reserves](../docs/operations/moving-modules.md#reserves), which take
3 cores, and moved no slow node's modules. In the third, all three members of the input log also computed, and half of the late ticks waited for them.

Late ticks come in spells, while several machines stall at once. Version 0.1.0 falls behind on such sets, at 1.3 to 1.6 s a second on about 145 cores.
The first tick comes after 2 s once a model's costs are known. Until then, the [trial](../docs/operations/costs.md#the-trial) comes first. An unpaced replay takes 0.76 to 0.82 s a second, so lost time comes back at about a fifth of a ms a tick.

| A [hop](../docs/internals/tick-path.md#where-a-hops-time-goes) on the third set, in ms | Median node | Slowest node | Floor |
|---|---|---|---|
| holding | 0.003 | 0.005 | 0 |
| half a round trip | 1.5 | 4.4 | 0.85 |
| waking | 0.07 | 0.11 | 0 |
| computing, for each tick | 0.59 | 0.75 | 0.56, for three modules on 7 threads |

## When a machine fails

One run of the full `lab` each, of 16 to 20 s. The machine computes a tight loop.

| It is | Latest tick | The record waits |
|---|---|---|
| frozen for good | 1 ms late | 0.25 s |
| the same, with `--no-reserves` | 6 ms late | 0.99 s |
| slowed by eight busy loops, and [replaced](../docs/operations/moving-modules.md#failed-and-slow-nodes) | none is late | 0.17 s |

## Other models

Each figure is one run of 3,000 to 30,000 ticks.

| Model | Time, or lateness | Cores | What limits it |
|---|---|---|---|
| `tight` | 1.27, 1.28 | 120 | a round trip of 3.4 ms under its own 480 messages a tick. With 5.4 ms it takes 1.75, which suggests about 2.2 ms for real time |
| `burst` | 761 ms late, and on time 3.8 s after its end. 0.1.0: 1,838 ms, and not again | 131 | computing. The goals are 500 ms and 1 s. By arithmetic, one copy spread evenly over all 245 threads would be 0.3 s late |
| the same, with a machine frozen as it begins | 916 ms, and 4.8 s | 133 | the goal is 2 s |
| `lab --brains 10 --neurons 20000`: 400 modules | 2.4% late, by at most 10 ms | 135 | its links between machines |
| the same on 200 machines of 4 cores | 1.09, 1.11; with `--even` 1.10, 1.12 | 170; 225 | the network. Even idle, a tenth of its pings take over 10 ms at one moment in each second, and under load p99 is 16 ms. Most ticks are late, inside those moments and outside. The busiest node has twice the messages and 2.3 to 2.9 times the memory of one brain's on 20 |
| `lab --plastic` | 1.57 | 257 | computing: a module that learns takes 4 to 6 ms of its machine's threads for a tick |
| the same with `--neurons 100000`; 80,000 and a frozen machine | 1.03; 1.08 | 109; 98 | the fullest machines. Both equalled their replays. With `--even`, 80,000 keeps pace, with 24% late |

## Many modules

These are single runs of a late build of 0.1.0. `lab --brains 10 --neurons 20000` has 400 modules. On 35 such machines, 2.4% of its ticks were late, by at most 10 ms.
On 200 machines of 4 cores it took 1.1 s a second, on a network whose pings took 16 ms at p99. The busiest node had twice the messages and 2.3 to 2.9 times the memory of one brain's on 20.
