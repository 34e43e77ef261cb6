# The baseline

Speed work is measured against `50d8c52`, known as `first-working`: the first commit that ran the closed loop in real time.

`benchmarks/run.py lab --neurons 2000 --nodes 5 --threads 2 --rover --link-delay 0.3+0.2 --ticks 60000`, on an idle 32-core AMD EPYC,
in turn with a later commit. The marks were under 1% overruns, and publishing within 200 ms at p99.9. Every replay gave the run's digest.

| Commit | Overruns in 60,000 ticks | Publish lag at p99.9, ms | Samples accepted, % | Messages a tick | Core-seconds a second |
|---|---|---|---|---|---|
| `50d8c52` | 17, 0, 0 | 43.5, 42.9, 41.3 | 100, 100, 99.998 | 18.0, 18.0, 18.1 | 6.9, 6.8, 6.4 |
| `7b4198c` | 0, 0, 0 | 37.4, 37.1, 36.4 | 100, 100, 100 | 15.4, 15.3, 14.5 | 5.6, 5.5, 4.7 |

`50d8c52` also ran `lab --neurons 2000 --rover` on 8 separate 2-core machines for 15 s, with spikes and inputs byte-equal to a local
replay. There it was 1.4 times slower than real time.

Unpaced with one copy, in seconds a simulated second, in turn on 32 Zen 3 cores without AVX-512. In the third pair the host took cores away.

| Commit | `region`, 1 thread | `region`, 4 threads | Full `lab` |
|---|---|---|---|
| `50d8c52` | 1.79, 1.64, 1.68 | 0.85, 0.57, 0.81 | 3.86, 3.95, 4.50 |
| `9839496` | 1.17, 1.21, 1.23 | 0.39, 0.40, 0.54 | 2.73, 2.84, 4.81 |

## The comparison after the engine's work

`50d8c52` and `da58579` in turn on 32 virtual Zen 3 cores, with seeds 1, 2 and 3. Each used its own `benchmarks/run.py`, and in all 36 runs the
copies, the live readers and a replay agreed. The two commits' records differ, since the numerics changed in between. The host took cores away
mostly in the second pair.

Unpaced, with `--neurons 200000 --pace off --copies 1`:

| Workload | Commit | Seconds a simulated second | Core-seconds |
|---|---|---|---|
| `region --threads 1 --ticks 3000` | `50d8c52` | 1.65, 1.89, 1.67 | 1.81, 2.12, 1.87 |
| | `da58579` | 1.02, 1.06, 1.08 | 1.15, 1.27, 1.25 |
| `region --threads 4 --ticks 3000` | `50d8c52` | 0.639, 0.834, 0.882 | 2.24, 2.98, 3.00 |
| | `da58579` | 0.305, 0.488, 0.336 | 1.31, 2.03, 1.46 |
| `lab --nodes 3 --threads 9 --ticks 2000` | `50d8c52` | 4.20, 5.40, 4.43 | 117, 137, 122 |
| | `da58579` | 2.73, 3.18, 2.91 | 76, 88, 80 |

Paced, with `--neurons 2000 --rover`, two copies and four readers:

- `lab --nodes 5 --threads 2 --link-delay 0.3+0.2 --ticks 15000`
- `tight --nodes 10 --link-delay 0.5+0.2 --ticks 30000`
- `burst --nodes 10 --threads 2 --link-delay 0.5+0.2 --ticks 10000`

| | Commit | Overruns | Worst lateness, ms | Publish lag at p99.9, ms | Samples accepted, % | Messages a tick | Core-seconds |
|---|---|---|---|---|---|---|---|
| `lab` | `50d8c52` | 0, 0, 0 | -6.5, -6.6, -6.7 | 40, 46, 39 | 100, 100, 100 | 18.1, 14.7, 18.4 | 5.9, 6.7, 6.1 |
| | `da58579` | 78, 0, 0 | 12.1, -3.2, -6.3 | 55, 38, 37 | 100, 100, 100 | 13.7, 15.3, 13.0 | 4.0, 4.6, 4.5 |
| `tight` | `50d8c52` | 28, 42, 64 | 9.1, 9.8, 22.7 | 42, 44, 43 | 100, 100, 99.997 | 46.8, 46.8, 47.1 | 8.7, 9.3, 9.2 |
| | `da58579` | 0, 0, 0 | -1.0, -5.5, -4.5 | 39, 41, 39 | 100, 100, 100 | 25.4, 25.7, 25.4 | 5.5, 5.8, 5.7 |
| `burst` | `50d8c52` | 280, 317, 278 | 90, 94, 88 | 77, 78, 71 | 100, 100, 99.93 | 34.6, 36.3, 35.5 | 7.5, 9.2, 8.9 |
| | `da58579` | 164, 162, 142 | 40, 38, 27 | 58, 55, 53 | 100, 100, 99.99 | 25.9, 24.7, 26.0 | 6.4, 5.7, 5.8 |

The newer commit was worse in one run: `lab` with seed 1 had 0.52% of its ticks late. That run's folder was not kept, so its cause is unknown.
Six more runs of that seed, made to catch the cause, had no late tick: their worst lateness was -4.8, -4.6, -4.5, -5.8, -4.8 and -5.3 ms.

## At 7987c7e

`50d8c52` and `7987c7e` in turn, on the same kind of machine and with the same commands, but with seeds 31, 32 and 33. In all 36 runs the copies, the
live readers and a replay agreed.

| Unpaced | Commit | Seconds a simulated second | Core-seconds |
|---|---|---|---|
| `region`, 1 thread | `50d8c52` | 1.79, 1.80, 1.73 | 1.97, 1.97, 1.91 |
| | `7987c7e` | 1.04, 1.06, 1.07 | 1.19, 1.19, 1.20 |
| `region`, 4 threads | `50d8c52` | 0.693, 0.764, 0.760 | 2.45, 2.61, 2.83 |
| | `7987c7e` | 0.299, 0.344, 0.330 | 1.29, 1.47, 1.40 |
| full `lab` | `50d8c52` | 4.50, 4.46, 4.45 | 123, 123, 123 |
| | `7987c7e` | 2.64, 2.85, 2.70 | 74, 78, 76 |

| Paced | Commit | Overruns | Worst lateness, ms | Publish lag at p99.9, ms | Samples accepted, % | Messages a tick | Core-seconds |
|---|---|---|---|---|---|---|---|
| `lab` | `50d8c52` | 0, 0, 0 | -7.1, -7.0, -7.0 | 40, 38, 39 | 100, 100, 100 | 13.9, 14.5, 15.0 | 6.4, 5.5, 5.7 |
| | `7987c7e` | 0, 0, 0 | -5.2, -5.2, -5.0 | 37, 37, 37 | 100, 100, 100 | 12.9, 10.7, 12.3 | 3.6, 4.0, 3.6 |
| `tight` | `50d8c52` | 70, 20, 58 | 10.5, 3.5, 20.2 | 50, 42, 63 | 100, 100, 100 | 46.8, 46.7, 46.8 | 9.1, 8.4, 8.5 |
| | `7987c7e` | 0, 0, 0 | -4.3, -5.5, -5.5 | 38, 39, 39 | 100, 100, 100 | 25.2, 25.1, 25.1 | 5.1, 5.2, 5.2 |
| `burst` | `50d8c52` | 264, 306, 292 | 82, 74, 93 | 83, 78, 75 | 99.99, 99.98, 100 | 31.5, 37.1, 35.8 | 8.3, 8.4, 8.2 |
| | `7987c7e` | 160, 189, 197 | 37, 45, 50 | 62, 60, 63 | 100, 100, 100 | 25.4, 26.3, 25.9 | 5.7, 5.9, 6.0 |

The newer `lab` has 2 ms less in hand, for a third fewer cores. `burst` looked worse than at `da58579`, so I ran it for 7,000 ticks in turn with `4aea530`,
which has that source. The host was busy, and the result follows the time that it took away. It shows no difference, and could not show a small one.

| | Overruns | Seconds that the cores waited for the host |
|---|---|---|
| `4aea530` | 4,562; 177; 314; 157; 6,953 | 108; 1; 8; 1; 98 |
| `7987c7e` | 2,242; 257; 204; 2,971; 215 | 25; 6; 2; 71; 14 |

## The final comparison

`50d8c52` and `d195861` in turn on 32 Zen 3 cores, with the same commands and seeds 41, 42 and 43. The unpaced runs had 3,000 ticks, or 2,000 for `lab`.
One change to the source came later, af6656d, which acts only on a tail of over 32,768 ticks or 256 MiB.
All 36 records passed their check. During the second round of `50d8c52` the cores waited 128 s for the host, against 2 to 16 s in the other five.

| Unpaced | Commit | Seconds a simulated second | Core-seconds |
|---|---|---|---|
| `region`, 1 thread | `50d8c52` | 1.68, 1.84, 1.69 | 1.86, 2.06, 1.87 |
| | `d195861` | 1.05, 0.99, 1.00 | 1.19, 1.13, 1.15 |
| `region`, 4 threads | `50d8c52` | 0.591, 0.858, 0.818 | 2.18, 3.00, 2.72 |
| | `d195861` | 0.308, 0.297, 0.333 | 1.32, 1.29, 1.43 |
| full `lab` | `50d8c52` | 4.23, 4.99, 4.52 | 117, 130, 125 |
| | `d195861` | 2.63, 2.49, 2.87 | 74, 69, 80 |

| Paced | Commit | Overruns | Worst lateness, ms | Publish lag at p99.9, ms | Samples accepted, % | Messages a tick | Core-seconds |
|---|---|---|---|---|---|---|---|
| `lab` | `50d8c52` | 0, 1, 0 | -6.4, 0.03, -5.1 | 39, 42, 38 | 100, 100, 100 | 14.5, 15.0, 14.4 | 5.9, 6.6, 5.9 |
| | `d195861` | 0, 0, 0 | -6.4, -4.5, -4.2 | 37, 37, 38 | 100, 100, 100 | 14.5, 10.9, 14.2 | 3.9, 4.0, 4.2 |
| `tight` | `50d8c52` | 0, 22, 46 | -6.9, 4.9, 19.1 | 41, 43, 52 | 100, 100, 100 | 46.5, 46.8, 46.8 | 8.5, 9.4, 8.4 |
| | `d195861` | 0, 0, 0 | -5.9, -4.9, -5.5 | 39, 39, 39 | 100, 100, 100 | 25.3, 25.6, 25.4 | 5.5, 5.6, 5.7 |
| `burst` | `50d8c52` | 260, 316, 284 | 70, 100, 89 | 85, 82, 73 | 100, 99.95, 99.98 | 34.5, 34.9, 35.8 | 8.0, 8.6, 8.8 |
| | `d195861` | 243, 173, 172 | 64, 41, 41 | 69, 62, 60 | 99.99, 100, 99.98 | 26.0, 26.1, 25.5 | 6.4, 6.0, 5.3 |

The engine did not change between `7987c7e` and `d195861`, so `region`'s 1.00 against 1.06 is the machine.
