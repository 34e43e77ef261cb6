# Every run on one idle machine

These are the runs behind [the manual's earlier medians](figures-of-earlier-versions.md#real-time-on-one-machine), which also gives their options. Each of three sets had a fresh virtual machine with 32 cores of an AMD EPYC (Zen 3),
and the two commits took turns. Times are seconds for a simulated second, in the order of the runs. 0.1.0 is 01a7080. Every digest in sets 1 and 3 was the same for all commits.

## Set 1: 0.1.0 and ddb8451

The host withheld the cores for 25 and 17 s in the first round, and for 1 to 3 s in the others.

| Model | 0.1.0: time | Cores | ddb8451: time | Cores |
|---|---|---|---|---|
| `region` | 1.10, 1.05, 1.02 | 1.3, 1.2, 1.1 | 1.11, 1.06, 1.08 | 1.3, 1.2, 1.3 |
| `lab` | 2.86, 2.64, 2.50 | 78.8, 73.3, 70.3 | 3.49, 3.32, 3.36 | 95.9, 91.3, 91.7 |
| `lab` of 1,000 | 0.23, 0.20, 0.20 | 2.4, 2.1, 2.1 | 0.13, 0.11, 0.12 | 2.4, 2.1, 2.0 |
| `lab` of 2,000 | 1.00, none late | 4.2, 3.6, 3.4 | 1.00, none late | 5.3, 4.1, 4.3 |
| `lab` of 20,000 | 1.07, 1.00, 1.00 | 22.6, 21.5, 21.4 | 1.01, 1.00, 1.00 | 21.1, 20.8, 20.4 |
| its late ticks, %; worst, ms | 99.5, 2.4, 2.2; 346, 9, 10 | | 28.6, 4.4, 2.6; 22, 7, 5 | |
| `tight` | 1.27, 1.25, 1.27 | 22.4, 21.8, 22.3 | 1.21, 1.16, 1.19 | 25.4, 24.5, 24.9 |
| `burst` | 1.00 | 17.9, 17.4, 17.4 | 1.00 | 19.2, 17.1, 17.3 |
| its late ticks, %; worst, ms | 21.7, 20.5, 17.3; 738, 731, 647 | | 21.1, 11.3, 12.4; 498, 376, 416 | |
| `mammal` | 0.969, 0.929, 0.936 | 18.0, 17.2, 17.3 | 0.596, 0.561, 0.561 | 14.0, 13.2, 13.0 |
| `cerebellar` | 2.188, 2.004, 1.995 | 24.0, 22.0, 22.2 | 0.572, 0.516, 0.523 | 13.5, 12.3, 12.5 |
| `sleep` | 1.647, 1.532, 1.557 | 26.7, 24.8, 25.4 | 1.118, 1.054, 1.048 | 20.3, 19.5, 19.3 |

The full `lab` showed [a regression](stages-of-a-large-module.md#a-regression-that-this-brought), which 5d4b688 mended.

## Set 2: 845741c and 68a57ce

| Model | Commit | Time | Cores | Largest node, MB |
|---|---|---|---|---|
| `lab` | 845741c | 2.38, 2.61, 2.58 | 65, 72, 71 | 385, 387, 385 |
| `lab` | 68a57ce | 3.38, 3.43, 3.19 | 93, 95, 88 | 437, 436, 439 |
| `lab`, `--split off` | 845741c | 2.46, 2.75, 2.59 | 68, 75, 71 | 387, 395, 386 |
| `lab`, `--split off` | 68a57ce | 3.39, 3.49, 3.28 | 94, 97, 91 | 441, 440, 439 |
| `region` | 68a57ce | 1.06, 1.04, 1.07 | 1.23, 1.21, 1.24 | 40, 40, 33 |
| `region --plastic` | 68a57ce | 3.95, 3.76, 3.76 | 4.34, 4.10, 4.08 | 338, 338, 338 |
| `region` of 10,000, unpaced | 68a57ce | 0.059, 0.049, 0.050 | 0.100, 0.090, 0.087 | 20, 21, 20 |
| the same, paced | 68a57ce | 1.00 | 0.275, 0.261, 0.278 | 19, 19, 19 |

For that small `region`, with one thread and one copy, `check` says 0.86 cores: three times what the paced run takes. The cause is not known.

The two series of failures, at 68a57ce, pause and then kill each role in turn: leader, member and, on six nodes, holder. In ms:

| Series | Figure | Failures 1 to 12 |
|---|---|---|
| stored, 3 nodes | latest tick | 0, 0, 0, 0, 17.3, 0, 1.1, 0, 5.5, 0, 0, 0 |
| | bare timer | 5.3, 2.6, 7.8, 2.1, 1.8, 1.6, 0, 1.6, 0, 2.3, 3.0, 1.7 |
| | bare sync | 2.6, 6.4, 3.9, 6.3, 12.8, 8.4, 3.7, 10.0, 2.9, 5.0, 1.8, 6.8 |
| split, 6 nodes | latest tick | none is late |
| | bare timer | 1.0, 1.4, 2.9, 1.9, 1.3, 1.3, 1.1, 2.5, 1.6, 1.5, 1.3, 3.1 |
| | bare sync | 3.8, 7.7, 1.7, 9.7, 3.7, 7.3, 3.2, 3.1, 1.7, 1.8, 2.6, 5.5 |

The timer explains none of the late ticks. Those of failures 7 and 9 came as the paused node woke. That of failure 5 came 2.2 s into the leader's pause, when the input log needs both other disks,
so the slow sync may be its cause. It was not traced.

A third series, of 30 failures with `--neurons 1000 --nodes 10 --threads 1 --wire 1000`, was stopped after 345 s, before it had printed its table. At the others' pace it needed about 240 s.
Whether repairs were slow or something hung is not known.

## Set 3: 0.1.0 and 5d4b688

| Model | 0.1.0: time | Cores | 5d4b688: time | Cores |
|---|---|---|---|---|
| `region` | 1.03, 1.03, 1.03 | 1.2 | 1.09, 1.08, 1.10 | 1.3 |
| `lab` | 2.81, 2.63, 2.72 | 78.4, 73.5, 75.7 | 2.74, 2.58, 2.56 | 73.9, 70.4, 71.0 |
| `lab` of 2,000 | 1.00, none late | 4.2, 3.6, 4.1 | 1.00, none late | 4.5, 4.8, 4.8 |
| `mammal` | | | 0.610, 0.615, 0.570 | 14.5, 14.3, 13.4 |
| `cerebellar` | | | 0.571, 0.601, 0.557 | 13.4, 13.9, 13.4 |
| `sleep` | | | 1.010, 1.092, 1.093 | 19.1, 20.3, 20.4 |

The series of 30 without `--wire` took 289 s with its replay, and none of its failures had a tick over 10 ms late. So the one with `--wire` may only have needed more time; it was not repeated.
