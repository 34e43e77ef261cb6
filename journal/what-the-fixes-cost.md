# What the fixes cost

01c01b7 against 87aed61, in turn, three times each, on 32 otherwise idle virtual cores of an AMD EPYC (Zen 3). The host disturbed the first pair, and most of all 01c01b7's run. Nothing was tuned.

| | 87aed61 | 01c01b7 |
|---|---|---|
| `region` on one thread, unpaced, with one copy: s for a simulated one | 1.17, 1.10, 1.10 | 1.29, 1.06, 1.07 |
| `benchmarks/run.py lab --neurons 20000 --ticks 5000 --pace off --copies 1`: the same | 0.33, 0.33, 0.30 | 0.42, 0.33, 0.29 |
| `benchmarks/run.py lab --neurons 2000 --ticks 10000 --nodes 5 --threads 2 --link-delay 0.3+0.2 --rover`: cores. No tick and no sample was late | 5.2, 4.7, 4.6 | 5.2, 5.4, 5.0 |
| `benchmarks/inputs.py steps 200 40000`: the median step with 200 neurons, ms | 1.80, 1.88, 1.77 | 2.12, 1.94, 1.88 |
| the same with 40,000 | 4.18, 4.21, 4.32 | 4.31, 4.22, 4.17 |
| `benchmarks/failover.py lab --neurons 4000 --split 2 --nodes 6 --threads 3 --failures 4`: the latest tick after a failure, ms | 0, 0, 0 | 4.5, 0, 30 |
| its readers' waits, s | 0.16 to 0.19 | 0.16 to 0.23 |

`region`'s spikes and the unpaced `lab`'s digest were the same in all runs, and every failover's record equalled its replay's.

A small step is about 0.1 ms slower, and a paced run may take a tenth more processor time. The failovers need a longer series. Only 01c01b7 had late ticks, once by 110 ms before any failure. Each spell
met a stall of the script's own bare sync or timer, which 87aed61's runs never did. But all three after a failure peaked about 850 ticks after the leader was struck.
