# What the fixes of 0.4.0 cost

747015e2 against 0.3.0, in turn, three times each, on 32 otherwise idle virtual cores of an AMD EPYC. Nothing was tuned. The unpaced runs have 3,000 ticks and `--copies 1`.

| | 0.3.0 | 747015e2 |
|---|---|---|
| `benchmarks/run.py region --neurons 200000 --threads 1`: s for a simulated one | 0.71, 0.77, 0.67 | 0.62, 0.61, 0.63 |
| `make_model.py region --plastic --neurons 100000` on one thread: s | 2.65, 2.53, 2.49 | 3.07, 2.47, 2.39 |
| `examples/microcircuit.toml` on 8 threads: s | 1.32, 1.30, 1.33 | 1.35, 1.36, 1.21 |
| `benchmarks/run.py lab --neurons 10000`, unpaced: s for a simulated one | 0.29, 0.28, 0.28 | 0.23, 0.26, 0.24 |
| its median wait for the record, ms | 7.4, 7.4, 6.2 | 10.9, 10.6, 11.3 |
| `benchmarks/run.py lab --neurons 2000 --ticks 6000 --nodes 5 --threads 2 --link-delay 0.3+0.2 --rover`: cores | 4.1, 4.4, 4.0 | 4.2, 4.2, 3.8 |
| `benchmarks/inputs.py steps 200`: the median step, ms | 2.10, 2.08, 2.02 | 2.07, 2.01, 1.78 |

`region` and both `lab` runs kept their digests, and the paced one had no late tick or sample. The microcircuit's spikes differ, since it has a fine step.

Only the unpaced record's wait is worse beyond the range, by 4 ms. These runs do not show why, nor why `region` is quicker. [Numerics 4](numerics-4.md) has the cost to own cells and to set weights, which is far larger. Clusters in two zones were not timed here.

## The reduced main job, with a node killed

`benchmarks/failover.py lab --neurons 4000 --nodes 9 --threads 2 --failures 1 --faults kill --roles holder --link-delay 0.5+0.3`, in turn on an idle Zen 3. 4a5342b6 has the fixes and also guests, the third disk and the trace, so their costs are not apart.

| | 0.3.0 | 4a5342b6 |
|---|---|---|
| late ticks | 0, 0, 0 | 0, 0, 0 |
| the reader's wait at the kill, s | 0.17, 0.19, 0.18 | 0.09, 0.12, 0.13 |
| two copies again, s | 1.00, 0.97, 0.96 | 1.02, 0.98, 0.96 |
| the replay of about 13,200 ticks, s | 2.98, 2.99, 3.00 | 2.84, 2.86, 2.82 |
| core-seconds of the whole script | 207, 209, 203 | 215, 199, 200 |

Every record equalled its reader's and its replay's.
