# Modules in parts

## The problem

The largest module of each uneven brain needs more threads than a machine has. With each brain's trial scaled to 70 cores, on 40 nodes of 7 threads
and a round trip of 1.6 ms, `check`'s estimate of the pace was that one module's step: 3.2 ms (`mammal`), 4.0 (`cerebellar`) and 10.2 (`sleep`).
Results had to keep the first release's bits, and those depend on the whole module: its bands, its keys, and which projections share a sum.

## Where parts live

| option | verdict |
|---|---|
| Rewrite the model into more modules | Other layouts and keys, so other spikes. Not built |
| One module on several nodes, below the protocol | Needs a second kind of link, saving and recovery. Not built |
| **Nodes' modules become parts; readers join them** | Chosen. Saving, failover, resume and repair needed no change beyond counting parts and naming them |

A part is the module's engine restricted to a range of slots. Three things were needed for the bits:

- Bundles that miss the part still take part in planning its channels, since which weights are summed together decides the rounding.
- A bundle has a route for each part that holds some of its sources. Sums are whole numbers, so their order is free, and each link keeps its own reach.
- Whether a list is stored compactly, which rounds its weights, goes by the whole list's length.

A sensor across a cut has a feed for each part. An actuator is never cut: its value is due in the tick of its spikes, and a link takes a tick at least.
One check of the input log kept taking a sensor's module for a part. It was found by searching for every use of a group's module, not by a test.

## Cutting by cost

The trial measures whole modules. Shares within one come from counting events, subrows and cells, with a few weights. Predicted and measured shares of
one thread's CPU time, at `--scale 0.4`, on a machine so busy that single figures are up to twofold off:

| module | parts | predicted | measured |
|---|---|---|---|
| `mammal`, association6 | 4 | 0.27, 0.27, 0.27, 0.23 | 0.26, 0.28, 0.29, 0.24 |
| `mammal`, caudate | 4 | 0.25 each | 0.25, 0.23, 0.25, 0.25 |
| `sleep`, motor3 | 4 | 0.25 each | 0.25, 0.26, 0.26, 0.28 |
| `cerebellar`, zone17: all but the Purkinje cells, and those | 2 | 0.46, 0.54 | 0.20, 0.63 |

By neuron count the last would have been 0.997 and 0.003. The weights were taken from the engine's earlier timings and not fitted; they overrate granule
cells. Parts add up to about the whole, so the engine loses little.

## Cutting within a strip

I first took a strip as indivisible. But `cerebellar` was then bound by one: 4,600 Purkinje cells with 70,000 inputs each are over half of the largest zone.
The time of one part of such a projection, against the whole:

| option | half of the cells | a quarter | |
|---|---|---|---|
| Each part sums the whole strip | 1 | 1 | |
| List the part's synapses with their drawn weights (commit 20b8d30) | 0.82 | 0.53 | 5 bytes a synapse for 2, and 9 to 15 s to build where the whole took 6. One run, part after part; a second gave 1.45 and 1.15 |
| Keep a run of each subrow, and shift its random words through a buffer | 0.90 | 0.78 | the unaligned loads wait for the stores before them |
| **The same, begun at a multiple of four words** | 0.76 | 0.68 | up to three synapses of the part before are summed and thrown away. Builds in a fifth more time |
| For comparison: a projection into only a quarter as many cells | | 0.42 | |

The last three alternate every 20 ticks in one process; the first timings, one engine after another, were too noisy to compare. The gain is small because
every part still finds every spike's row. Dividing such a projection by source would avoid that, but parts would have to exchange sums and not spikes.

## When to split

A cutting's tick is the longer of its slowest step and its tightest inner loop. The estimated pace on the 40 nodes above, by the tick that the parts aim at:

| aim | `mammal` | `cerebellar`, before strips were cut | `sleep` |
|---|---|---|---|
| no split | 3.23 | 4.01 | 10.20 |
| 1.33 × the chosen aim | 1.06 | 2.12 | 2.62, in 70 parts |
| 0.75 ms, or even work | 1.06 | 2.12 | 2.45, in 84 |
| two thirds of that | 1.06 | 2.12 | 2.36, in 105 |

It is flat, so I did not build a search that places several cuttings and compares them. Two first versions were wrong:

- Without the messages between parts, `sleep`'s largest area went into 16. A hop now pays for those at its ends, as in placement.
- One aim for the whole run let a burst in other modules hide a module that is always too slow, and parts made for a burst made the calm between bursts
  late. Aims now go by phase.

The simulation showed what the rule guards against. Seed 1240 cut delta cells at random through a delay of 1 ms, and when a failure put the parts on two
machines 0.7 ms apart, the run fell 242 ms behind. Timed seeds now cut only through delays of 2 ms or more, as their other links have. A run that is
forced into such parts has the same risk, even if they begin on one node.

## Split against whole, and against a bigger machine

Wall seconds for 1,500 ticks at `--scale 0.125`, `--nodes 6 --copies 1 --pace off`, alternately. The machine's 32 cores had a load of 30 to 50, so
the runs on 24 threads waited mostly for cores. The digests were the same in all runs of a brain.

| | threads a node | `--split off` | `auto` |
|---|---|---|---|
| `sleep` | 1 | 3.87, 3.54, 3.47 | 3.14, 2.90, 2.84, with 8 parts |
| `cerebellar` | 1 | 2.47, 2.16, 2.12 | 2.27, 2.17, 2.06, with 2 |
| `sleep` | 4 | 2.56, 2.19, 4.58 | 3.49, 2.79, 5.76, with 12 |
| `cerebellar` | 4 | 1.80, 2.04, 2.43 | 1.91, 2.07, 2.12, with 4 |
| `mammal` | 4 | 2.25, 1.86, 2.27 | 2.05, 2.14, 1.67, with 2 |

So parts lose where threads are often kept from a core: a loop of 2 ms has no slack to ride that out. The policy does not see other programs' load.

One region of 1.5 million neurons, for 1,000 ticks, at a load of 40 to 50:

| | wall s | core-seconds |
|---|---|---|
| whole, on 4 threads | 4.9, 5.4, 6.0 | 10 to 12 |
| whole, on 12 threads | 5.4, 7.6, 8.0 | 14 to 16 |
| 3 parts on 4 threads each | 4.7, 4.8, 4.2 | 15 to 19 |
| the same, 0.8 ms apart | 4.4, 5.1, 4.1 | 17 to 19 |

These say more about the busy machine than about the two designs, apart from the core-seconds: parts cost about a sixth more than a bigger machine.

## Parts were priced too low

On 40 real machines, parts took `sleep` from 782 messages a tick to 1,429, and from 403 core-seconds to 480. Three things had made cuts look better than they are:

| | was | is |
|---|---|---|
| Every part looks up every spike. A million cells with 5 inputs each take 1.8 times the whole in three parts | priced at 1.16 | 1.54. A spike counts as 32 events in each part, and empty subrows as none. Enough for 1.8 would overprice dense areas |
| The aim where real time is missed or not asked for | evenly spread work, which no run reaches | half as much again. The table of aims above was flat in that direction |
| What a first cut must gain | a tenth, in any phase | a fifth; unpaced, of the whole run |

At `--scale 0.125` on six nodes of 4 threads, unpaced, all three brains now stay whole.
Seconds for 1,500 ticks, without the start, in turn, with equal digests. The 32 cores had a load of 75 to 92, so the last two columns, which are the same plan,
show the noise. Half the first release's time was not reached here.

| | 01a7080 | `auto` | `off` |
|---|---|---|---|
| `mammal` | 4.59, 4.08, 4.41 | 4.11, 3.54, 3.61 | 4.10, 3.71, 3.16 |
| `cerebellar` | 7.43, 5.01, 5.86 | 3.88, 3.12, 3.66 | 3.25, 2.99, 4.37 |
| `sleep` | 7.26, 3.81 | 4.47, 3.32 | 4.67, 4.72 |

## On a second set of machines, parts did not pay

40 machines of 8 cores, two copies, the rover, ce0bda2. Seconds for a simulated second in runs of 3,000 or 4,000 ticks, with messages a tick in brackets. The machines grew worse as the series went on.

| seed 51 | the release | `auto` | `off` |
|---|---|---|---|
| `mammal` | 3.66 | 2.04, 3.10 | 2.52, 3.05 |
| `cerebellar` | 7.84 | 2.40, 2.28 | 2.09, 2.29 |
| `sleep` | 7.95 (717) | 7.40 (3,162), 6.20 (2,583) | 4.82 (806), 4.89 (842) |

`auto` cut `sleep` into 96 parts, to bring each module's peak toward 0.75 ms, although two modules held the run at 2.3 ms in their turn of the wave. With `--split`, cutting only those over 2.3 ms gave 4.06 (1,305), and
halving only those two gave 4.31 (955). So I built that as a rule (2c045e1): in a run that falls behind anyway, a module that keeps time on average is not cut for its lesser peaks.

| `sleep`, seed 55 | |
|---|---|
| the release | 6.90 (748) |
| without the rule | 4.88 (1,147), 5.40 (2,489) |
| with it | 6.15 (1,890), 5.51 (1,824), 5.01 (1,950) |

No gain showed, so it is taken back. The same program and model sent twice the messages from one start to the next, which I put down to the survey: its figures decide the parts more than the rule does.
A first form, which loosened the aim for every module, gave 4.94 and 4.97 against 6.2 to 7.4 on two other seeds, but left a steadily overloaded module whole beside a burst.

What is missing is a price for a part's messages *outside* its own module. `Cutter` counts only those between parts, and each part also has all of its module's links to other machines.
