# The kernels of 0.4.0 against 0.3.0

Where the work on the kernels stopped. **Every goal is missed.**

## Real runs

`myelin run --pace off --copies 1 --split off` on three local nodes of a virtual Zen 3 with 32 cores and AVX2. 12b0619e and 40f2e929 took turns, three times. These are seconds for a simulated second, in the order of the turns.
The host kept the cores waiting for 1, 9 and 24 core-seconds in the turns of 0.3.0, and for 13, 107 and 53 in the others, so the rows with many threads say little.

| | Threads | 0.3.0 | 0.4.0 | Ratio of medians | Goal |
|---|---|---|---|---|---|
| `region` | 1 | 1.21, 1.28, 1.23 | 0.97, 0.99, 1.31 | 0.80 | 0.65 |
| | 4 | 0.38, 0.34, 0.40 | 0.26, 0.34, 0.29 | 0.76 | |
| its burst | 1 | 25.3, 23.3, 27.2 | 15.6, 19.6, 18.3 | 0.72 | 0.65 |
| `region --plastic` | 1 | 3.24, 3.58, 3.18 | 3.31, 3.46, 3.94 | 1.07 | 0.7 |
| microcircuit | 28 | 0.28, 0.34, 0.29 | 0.27, 0.26, 0.76 | 0.91 | 0.135 s, or 0.5 |
| | 4 | 0.70, 0.77, 0.75 | 0.74, 0.77, 0.80 | 1.03 | |
| | 1 | 2.44, 2.92, 2.44 | 2.70, 3.10, 2.45 | 1.11 | |
| multi-area as one module, its first 640 ms | 31 | 11.8, 13.4, 16.5 | 13.2, 24.7, 18.4 | 1.37 | 0.65 |
| `GLIF` | 1 | 2.36, 3.45, 2.62 | 4.69, 5.75, 4.81 | 1.84 | 1.05 |
| `E-GLIF` | 1 | 5.92, 6.80, 6.47 | 9.11, 10.32, 8.71 | 1.41 | 1.05 |
| `Izhikevich` alone at 0.25 ms | 1 | 0.41, 0.42, 0.54 | 0.52, 0.54, 0.51 | 1.26 | 1.05 |
| EIF alone at 0.25 ms | 1 | 1.26, 1.29, 1.35 | 1.95, 1.57, 1.53 | 1.21 | 1.05 |

Three more turns, with b94578e2 on another such machine, also noted the core-seconds that were stolen during each run. Those of over one are in brackets:

| | 0.3.0 | 0.4.0 | Ratio of medians: of all six runs; of these without theft |
|---|---|---|---|
| `region` on one thread | 1.12, 1.07, 1.05 | 0.89, 1.04, 0.91 | 0.84; 0.86 |
| microcircuit on 28 | 0.29, 0.27, 0.28 | 0.20, 1.98 (29), 0.21 | 0.92; 0.73 |
| multi-area on 31 | 12.1, 10.7, 10.0 | 8.4, 21.9 (94), 9.0 | 1.32; 0.81 |

So a quiet host shows gains, though short of the goals. In both sets the host took more from 0.4.0's runs of these. Whether that was chance, and whether 0.4.0 suffers more from the same theft, is open.

## The survey

`compare_builds.py --groups engine rules --together --turns 1 --jobs 12` ran three times on such a machine, whose host was then quiet. The median of 101 models was 0.96 each time. Of 15 to 17 that were over 1.05, these were so in all three:

| | Time |
|---|---|
| `GLIF`; `E-GLIF` | 1.71 to 1.81; 1.24 to 1.29 |
| `Izhikevich` at 0.1 and 0.25 ms | 1.10 to 1.23 |
| EIF likewise | 1.12 to 1.16 |
| `IF_curr_alpha` alone at 0.25 ms; `IF_cond_alpha` at 0.1 ms; NMDA cells | 1.08 to 1.14; 1.06 to 1.10; 1.07 to 1.08 |
| a silent `region`; one queued band; delays of 0.1 to 20 ms | 1.07 to 1.10; 1.05 to 1.06; 1.05 to 1.07 |

All but the last row pay for [more precise results](numerics-4.md). The last row's cause was not looked for.

## Cycles for an event

A run's whole time over its events, at an assumed 3.25 GHz. The floors and the causes are those of the linked entries.

| | 0.3.0 | 0.4.0 | Floor | What stands between |
|---|---|---|---|---|
| `region` | 4.2 | 3.3 | 1.05, the add alone | [Instructions](engine-short-sums.md#cycles-for-an-event): about eight to draw, decode and add, at four a cycle, and then look-ups and cells. Only events that share an add would be much cheaper, and that changes the network |
| its burst | 3.2 | 2.3 | the same, for the events that are summed | The same. [Volleys](kernels-on-zen-4.md#bursts) spare a seventh of them |
| `region --plastic`, for events of both kinds | 11.0 | 11.8 | | [Memory](streamed-learning.md#the-roofline): a visit takes 9.9 cycles, and 6.5 with no miss |
| microcircuit on one thread | 8.3 | 9.1 | 1.05 | Ten steps of the cells in a tick, and short subrows. On 28 threads a round takes as long as [its slowest band](cheaper-bands.md#what-stands-between) |

## The designs that were built and measured

| Goal | First | Second |
|---|---|---|
| `region` | [coarse weights in short sums](engine-short-sums.md), with fused cells | [one loop that draws, decodes and adds](a-tick-inside-a-node.md#options) |
| its burst | those | [volleys that sum the silent sources](kernels-on-zen-4.md#bursts) |
| `region --plastic` | [one streamed loop](streamed-learning.md#designs) | synapses strip by strip, in the same entry, and [deeper prefetching](kernels-on-zen-4.md#learning-waits-for-memory) |
| microcircuit | [a roster, and summing ahead](crews-that-balance.md) | [cheaper bands](cheaper-bands.md#what-was-built), and [two steps ahead](cheaper-bands.md#what-failed), which lost |
| multi-area model | the same | the same |
| no model slower | [joined instructions, and no remainder under a strong drive](cheaper-bands.md#what-was-built) | [gathered stages, cheaper stores, and half tiles](decays-and-shared-teachers.md), which lost |

The full `lab` on 64 cores is missed too: it takes [83](../docs/operations/performance.md#the-full-lab).
