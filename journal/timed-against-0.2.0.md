# Timed against 0.2.0

Each change had been timed alone, mostly on a busy machine or in the simulation. Here all of them take turns with the release, 7f0c310, on two virtual machines
of 32 cores (AMD EPYC, Zen 3, no AVX-512) that ran nothing else. The seed is 1. Cells list the rounds in order, and a ratio is of medians. Stolen time is summed over the cores.

## Paced: d0833b39

The burst is the scenario of `benchmarks/after_a_burst.py`, run by the script that it was adapted from. It has 11,000 neurons a module, since such a machine does not keep pace with 24,000.
All twenty records equalled their replays'. `lab` has 20,000 and no burst: `--ticks 5000 --nodes 10 --threads 2 --compute-nodes 8 --link-delay 0.8+0.6 --rover`. It was not replayed.

| | 7f0c310 | d0833b39 | Ratio | Goal |
|---|---|---|---|---|
| `slow`: worst lateness, ms | 682, 569, 834, 534, 540 | 541, 578, 566, 559, 700 | 0.99 | 0.6 |
| on time after, s | 1.83, 1.14, 1.78, 1.43, 1.23 | 1.62, 1.74, 1.50, 1.56, 2.21 | 1.14 | 0.4 |
| `lost`: worst lateness, ms | 681, 511, 586, 618, 618 | 623, 676, 760, 652, 752 | 1.09 | 0.6 |
| on time after, s | 1.62, 1.14, 1.42, 1.88, 1.48 | 1.97, 1.86, 1.92, 1.73, 2.24 | 1.30 | 0.4 |
| `lab`: late ticks | 4826, 153, 303, 2687, 439 | 4975, 1744, 3762, 4940, 937 | 8.6 | |
| worst lateness, ms | 90, 5, 9, 84, 17 | 216, 26, 167, 118, 9 | 6.8 | |
| `cpu_s` | 104, 91, 92, 99, 86 | 112, 103, 109, 109, 103 | 1.19 | |
| `computed_once` | 0.16, 0.15, 0.09, 0.22, 0.02 | 0.36, 0.39, 0.21, 0.44, 0.14 | | |
| samples refused | 1, 0, 0, 2, 0 | none | | |
| stolen in the round, s | 35, 0.3, 3.6, 2.7, 0.4 | 14, 0.6, 1.0, 1.0, 0.6 | | |

The simulation's gain after a burst did not appear at this size. Near full load the newer commit had more late ticks and took more processor time in every round. These runs do not show why.
No burst run was late by a whole ms in its first 4 s. In the fifth, at whose end the fault begins, seven of the newer commit's ten were 12 to 170 ms late, and none of the release's.

## Unpaced: d99b8831

Times are seconds for a simulated second, with `--copies 1`. The rules are from `benchmarks/learning_rules.py`: multiplicative at full size for 1,500 ticks, and the others on one thread at **a quarter of the size**
for 1,000. The brains are at `--scale 0.125` with `--ticks 2300 --nodes 6 --threads 4`. `region` and the microcircuit ran 3,000 ticks.

**The host took 3 to 10 times as much from the newer commit's runs**, so these ratios are probably too high. The first round is the fairest.

| | 7f0c310 | d99b8831 | Ratio | Goal |
|---|---|---|---|---|
| stolen in the round, s | 7, 6, 12 | 19, 57, 36 | | |
| multiplicative, 1 thread | 4.13, 5.74, 4.39 | 3.77, 4.99, 5.25 | 1.14 | 0.75 |
| 7 threads | 1.30, 2.04, 1.54 | 1.00, 1.05, 1.40 | 0.68 | 0.55 |
| additive | 7.58, 7.72, 8.02 | 1.13, 1.14, 2.09 | 0.15 | 0.10 |
| dopamine | 12.3, 12.0, 11.9 | 2.15, 2.24, 2.47 | 0.19 | 0.12 |
| teacher | 2.62, 2.39, 2.43 | 0.90, 0.91, 1.03 | 0.37 | 0.4 |
| guetig | 2.59, 2.58, 2.92 | 2.36, 2.39, 2.58 | 0.92 | |
| dendritic | 1.64, 1.76, 1.77 | 1.45, 1.41, 1.43 | 0.81 | |
| vogels | has no such rule | 1.40, 1.29, 1.26 | | |
| `cerebellar` | 0.52, 0.53, 0.58 | 0.59, 0.96, 0.71 | 1.32 | 0.7 |
| again, with known costs | 0.49, 0.55, 0.60 | 0.64, 0.91, 0.70 | 1.28 | 0.7 |
| `mammal` | 0.63, 0.60, 0.66 | 0.59, 1.00, 0.80 | 1.29 | 0.7 |
| `sleep` | 1.13, 1.07, 1.24 | 1.21, 1.23, 1.26 | 1.09 | 0.7 |
| first start of `cerebellar`, s | 2.7, 2.7, 2.8 | 1.4, 1.7, 1.5 | 0.54 | |
| of `mammal` | 3.5, 3.5, 4.0 | 2.0, 2.1, 2.0 | 0.58 | |
| of `sleep` | 6.9, 6.3, 8.5 | 4.6, 5.6, 5.8 | 0.81 | |
| `region`, 1 thread | 1.15, 1.09, 1.13 | 1.28, 1.57, 1.70 | 1.39 | |
| microcircuit, 4 threads | | 1.18, 0.91 | | a time of 1 |
| 32 threads | | 0.75 | | a time of 0.15 |

Each rule counted the same events under both commits, and `region` had the same digest. Each brain's digest repeated within a commit, and differed between them, as their numerics do.
Multiplicative STDP on one thread took 893 MB, where the release took 621. An earlier series, of 41173925 on a Zen 3, gave 4.02, 4.32, 3.51 against 5.19, 4.05, 3.99, and on seven threads 1.34, 1.17, 1.01 against 1.92, 1.31, 1.26.

I bounded each round too tightly. The second microcircuit run was stopped after its record was whole, and the missing ones were cut short or never began. So was `benchmarks/hops.py`, which gave figures
only for the release: 4.9 and 5.6 cores for `fixed`, and a time of 1.34 for `regions`.

To see whether `region` had really slowed, 7f0c310 and 99d66346 ran 800 ticks at once on one shared core of a busy Zen 5, with `MYELIN_ISA=avx2-vaes`. Their `cpu_s` were 2.00, 2.35, 2.08 and 1.91, 2.21, 1.88.
That points at the host, but does not rule out a loss on Zen 3 alone.

## The last series: 891e1d0e

Three rounds in turn on a fresh Zen 3 of 32 cores, the release first, through `timed_run` and the models of `benchmarks/one_machine.py`. `region` and `lab` had seed 97.
[The manual](../docs/operations/performance.md#one-machine) has the ticks and threads. A round began no model after 64 s, so some have only the later rounds.
Digests were equal in all rounds and between the commits, except that `probability` and lognormal weights differed between the commits, as their numerics do.

| | 7f0c310 | 891e1d0e | Ratio |
|---|---|---|---|
| the cores waited for the host in the round, s | 2, 11, 8 | 121, 87, 44 | |
| `region`, 1 thread | 1.14, 1.11, 1.17 | 1.25, 1.63, 1.60 | 1.41 |
| `region`, 4 threads | 0.30, 0.34, 0.34 | 0.41, 0.44, 0.41 | 1.23 |
| `lab` | 2.47, 2.68, 2.66 | 3.69, 3.05, 2.76 | 1.15 |
| `lab` of 20,000 | 0.32, 0.37, 0.35 | 0.72, 0.52, 0.50 | 1.48 |
| `region --plastic` | 3.87, 4.27, 3.96 | 3.86, 4.39, 3.77 | 0.98 |
| a silent `region` | 0.17, 0.14, 0.11 | 0.10, 0.14, 0.14 | 1.05 |
| `IF_curr_exp` | 1.13, 1.05, 1.07 | 1.03, 1.39, 1.62 | 1.30 |
| `IF_cond_exp` | 1.27, 1.25, 1.54 | 1.42, 1.58, 1.71 | 1.24 |
| `EIF_cond_exp_isfa_ista` | 2.64, 2.69, 2.30 | 1.86, 1.75, 1.61 | 0.66 |
| `Izhikevich` | 1.19, 1.12 | 1.16, 1.07 | 0.96 |
| lognormal weights | 1.39, 1.28 | 1.29, 1.16 | 0.92 |
| delays of 1 to 20 ms | 1.41, 1.67, 1.75 | 1.48, 1.59, 1.33 | 0.89 |
| delays of 1 to 255 ms | 3.91, 4.00, 3.10 | 2.52, 2.50 | 0.64 |
| 100 targets a source, so a tenth of the events | 0.44, 0.59, 0.63 | 0.46, 0.43, 0.38 | 0.73 |
| 500 small projections | 1.74, 1.13 | 1.22, 1.15 | 0.83 |
| `probability` | 2.42, 2.82, 2.79 | 1.66, 1.54, 1.52 | 0.55 |
| `fixed_indegree` | 2.20, 2.45, 2.52 | 1.97, 1.79, 1.76 | 0.73 |
| `fixed_total` | 1.68 | 1.07 | 0.64 |
| `all_to_all` | 1.52 | 1.14 | 0.75 |
| `check`, s | 0.58, 0.70, 0.61 | 0.53, 0.37, 0.37 | 0.61 |
| `digest`, s | 0.26, 0.40, 0.33 | 1.19, 0.74, 0.69 | 2.24 |
| `verify`, s | 0.30, 0.41, 0.42 | 1.32, 0.92, 0.91 | 2.24 |
| `export spikes`, s | 0.27, 0.51, 0.45 | 1.17, 0.93, 1.01 | 2.24 |
| `replay`, s | 2.60, 3.01, 2.97 | 3.62, 4.97, 3.76 | 1.27 |
| `resume` for one tick, s | 1.06, 0.90, 0.94 | 1.46, 1.57, 1.48 | 1.57 |

**`region`, `lab` and the commands that read were slower in every round, and the cause is not known.** Again the host withheld far more from the newer commit's rounds.
That has now happened in all six rounds of two unpaced series, so it may not be chance. The newer commit ran second in this one.

On a busy Zen 5, 7f0c310 and 53c7fe85 ran 1,000 ticks of `region` at once on one core, with AVX2. Their `cpu_s` were 1.33, 1.24, 1.36 and 1.26, 1.23, 1.34.
There, `digest` of that `lab` took 0.33, 0.30, 0.36 s and 0.49, 0.49, 0.34, with about equal processor time. So the newer commit does no more work on that machine, but may wait more.
