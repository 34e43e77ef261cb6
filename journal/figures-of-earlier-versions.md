# Figures of earlier versions

This is what [the performance page](../docs/operations/performance.md) said about one machine until 891e1d0e, word for word. Most figures are of 0.1.0 and 0.2.0, and those
that are set beside 0.2.0 are of builds on the way to 0.3.0. Goals are those of their time.

## One machine

The figures in this part are of version 0.1.0, except under [uneven brains](#uneven-brains-in-the-engine); [below](#real-time-on-one-machine) is a late build of it beside the first. They are through `myelin run --pace off --copies 1` with every spike saved twice, on virtual machines with 32 virtual
cores of an AMD EPYC and 126 GiB. The Zen 3 one has AVX2 and no AVX-512, and was otherwise idle. The Zen 5 one has AVX-512, and other programs
kept it fully loaded, so its times vary twofold. Figures are medians and ranges of three runs, or of nine against the hard-wired loop. One
without a range is a single run. [engine.md](../docs/internals/engine.md) has the engine alone.

| Goal | Zen 3, idle | Zen 5, loaded | |
|---|---|---|---|
| `region` in real time on one thread | 1.05 (0.99 to 1.07) in six runs | 0.87 (0.61 to 1.30) | met with AVX-512, **missed** on Zen 3 |
| at most 0.8 of a hard-wired single-purpose AVX-512 loop | the loop cannot run | 0.60 (0.46 to 1.02); with AVX2, 0.82 (0.66 to 1.25) | met |
| 25 times Brian2 for each core | 16 times | 25 times | just met with AVX-512, **missed** on Zen 3 |
| 100 times NEST for each core | 166 times | | met |
| four threads 3.3 times as fast as one | 3.1 times (2.2 to 3.4) in ten pairs: 0.35 (0.30 to 0.49) | | **missed** at the median; reached when the host is quiet |
| full `lab` in 1.25 | 2.63 (2.49 to 2.87), on the default 3 nodes of 9 threads | | **missed** |
| a burst is cheaper for each synaptic event | 0.81 ns against 1.15 | 0.80 (0.51 to 0.84) against 0.94 | met |
| `region` in 100 MB and 1 s of start-up | 33 MB in the largest process, 0.44 s | 33 MB, 0.52 s | met |
| at most 6 bytes a stored synapse | 2.2 at the peak | | met |
| at most 2 bytes a spike | 1.18, and 0.33 more in logs that are pruned, after 30 s | the same | met |
| a reader on two cores keeps up with `lab`'s 33 million spikes a second | `digest` decodes 198 million (158 to 200) | | met |
| no cell or rule over 3 times `region` for each event | see [other models](#other-models) | | **missed** for low fan-outs, files and many delays |

On Zen 3, `region` takes 0.58 on two threads, 0.31 (0.24 to 0.31) on seven, and 1.30 on one without VAES. A step on four threads loses about a tenth
waiting for its last block, and virtual cores are not equally fast: four separate one-thread runs side by side take 1.04 to 1.51.

`lab` is bound by the processor. With all 32 virtual cores busy, each runs a separate `region` in about 1.8, so 40 of them cannot take less than 2.3.
With 32 compute threads, the cores wait for 12 to 14% of the time, and the nodes' own threads take 5%. In the slowest runs the host took cores
away from the machine. `lab` has not been timed on 32 idle cores with AVX-512.

```sh
benchmarks/one_machine.py region lab
build-peers/bin/python benchmarks/compare_speed.py --yardstick PROGRAM --isa avx2-vaes --repeats 9 --brian 1 --nest
```

The hard-wired loop is not part of Myelin. `--yardstick` takes any program that prints its rate and then its time.

### Against NEST and Brian2

```sh
python3 -m venv build-peers && build-peers/bin/pip install -r benchmarks/peers/requirements.txt
build-peers/bin/python benchmarks/compare_speed.py --nest 4 8 32
```

| `region` on Zen 3 in | Threads | Time | Time × threads | Rate, Hz |
|---|---|---|---|---|
| Myelin | 1 | 1.06 (1.04 to 1.07) | 1.06 | 4.20 |
| Myelin | 4 | 0.34 (0.31 to 0.49) | 1.34 | 4.20 |
| Brian2 2.9, C++ standalone, single precision | 1 | 17.3 | 17.3 | 4.28 |
| | 16 | 6.0 | 96 | 4.10 |
| NEST 3.10 from PyPI, `static_synapse_hpc` | 4 | 84 (79 to 86) | 337 | 4.24 |
| | 8 | 22.2 (21.5 to 22.4) | 178 | 4.22 |
| | 32 | 7.1 (6.9 to 7.1) | 227 | 4.26 |

All step at 1 ms and record every spike. Building is not counted. The peers are timed for 300 ticks after 200, and Myelin for 3,000 from the start.
On the loaded Zen 5, Brian2 takes 21.9 on one thread.
NEST cannot hold this many synapses on one thread. Brian2 draws targets without replacement. Myelin's saving and networking use about 0.15 of another core.

### Other models

`benchmarks/one_machine.py models`, on one thread of the Zen 3. Most are 200,000 Poisson sources that drive 200,000 noisy cells with 950
million synaptic events a second. About 0.3 of each time is the sources, the cells and their noise.

| Model | Time | ns an event | MB | Start-up, s |
|---|---|---|---|---|
| `region` | 1.09 | 1.14 | 30 | 0.5 |
| silence | 0.10 | | 31 | 0.5 |
| `IF_curr_exp` | 1.11 | 1.17 | 35 | 0.4 |
| `IF_curr_delta` | 1.10 | 1.16 | 37 | 0.5 |
| `Izhikevich` | 1.11 | 1.17 | 37 | 0.4 |
| `IF_cond_exp` | 1.27 | 1.34 | 34 | 0.4 |
| `EIF_cond_exp_isfa_ista` | 1.93 | 2.04 | 38 | 0.4 |
| drawn parameters | 1.43 | 1.51 | 39 | 0.5 |
| lognormal weights | 1.63 | 1.72 | 34 | 0.5 |
| delays of 1 to 20 | 1.70 | 1.81 | 41 | 0.5 |
| delays of 1 to 255 | 3.43 | 4.14 | 131 | 0.7 |
| fan-out 1 | 0.36 | 382 | 24 | 0.1 |
| fan-out 100 | 0.42 | 4.39 | 27 | 0.1 |
| the same with delays of 1 to 20 | 0.49 | 5.20 | 31 | 0.2 |
| fan-out 100,000 | 1.11 | 1.18 | 24 | 0.5 |
| 100 neurons at 500 Hz | 1.07 | 1.08 | 25 | 0.1 |
| 500 small projections | 1.36 | 1.44 | 29 | 0.5 |
| a region beside 40 modules of 1,000, on 3 nodes | 1.35 | 1.16 | 33 | 0.9 |
| `fixed_total` | 1.36 | 1.43 | 34 | 0.8 |
| `fixed_indegree` | 2.23 | 2.35 | 445 | 2.1 |
| the same with delays of 1 to 20 | 3.99 | 4.24 | 459 | 1.9 |
| `all_to_all` | 1.06 | 1.14 | 424 | 1.2 |
| `one_to_one` | 0.34 | 363 | 24 | 0.1 |
| a file of 10 million rows | 0.83 | 17.7 | 426 | 2.0 |

At low fan-outs the cells are most of the time: without their 0.3, an event at a fan-out of 100 costs 1.4 ns. Stored synapses come from main
memory, and many delays cut them into short runs. Models that are bound by memory vary most with the host's other guests: in other runs,
`fixed_indegree` with delays of 1 to 20 took 2.8 to 3.0, and delays of 1 to 255 took 2.5. The file's synapses are queued, which writes and reads every event once more.

### Uneven brains in the engine

The engine alone on one thread, as a share of 0.1.0's processor time, at a quarter of full size. The two took turns of 8 ticks on one core of a busy Zen 5, with equal spikes:

| | `avx512-vaes` | `avx2-vaes` | Goal |
|---|---|---|---|
| `cerebellar` | 0.45 | 0.52 | 0.5: met with AVX-512 only |
| `mammal` | 0.59 | 0.65 | 0.67 |
| `sleep` | 0.65 | 0.71 | 0.67: met with AVX-512 only |
| `lab` | 0.76 | 0.87 | no slower |

On a Zen 3, an earlier build took 0.71, 0.89, 0.81 and 1.02.

### Commands

`benchmarks/one_machine.py commands`: seconds on the Zen 3, for `lab` on 3 nodes of 8 threads. No process needed over 110 MB.

| Neurons; ticks; spikes | 40,000; 1,000; 0.2 million | 80,000; 10,000; 3.5 million | 800,000; 10,000; 34 million |
|---|---|---|---|
| `check` | 0.42 | 0.50 | 0.50 |
| `run` | 0.77 | 2.9 | 4.3 |
| `replay` | 0.77 | 2.9 | 4.4 |
| `resume` for one tick | 0.31 | 0.51 | 1.2 |
| `verify` | 0.04 | 0.21 | 0.41 |
| `digest` | 0.04 | 0.10 | 0.36 |
| `export spikes` | 0.04 | 0.14 | 0.51 |
| the same as SONATA | 0.07 | 0.24 | 1.7 |
| `export synapses`, one module | 0.07 | 0.14 | 1.5 |

Once a model's [costs](../docs/operations/costs.md) are known, nearly all of `check` is the search for a placement, which `run` and `replay` make too. `verify` of 5 s of the full `lab` takes under 200 MB.

## Agreement with NEST

`benchmarks/compare_activity.py MODEL --seeds 16` runs `region`, `examples/brunel.toml` or `examples/microcircuit.toml` at full size, and
compares 2 s after a transient of 0.5 s with NEST 3.10 at the same step. NEST's figures are kept in the repository, for 7 seeds of `region`,
8 of Brunel and 7 of the microcircuit; `--renew-nest` makes them again.
CV is that of a neuron's intervals. Correlation is the mean over pairs among 1,000 neurons, in 5 ms bins.
Each figure is a mean ± the standard deviation across seeds.

[The table](../docs/guide/agreement.md) is still in the manual.

The command also compares the spread of the pairs' correlations, and fails if any of the 52 figures is 5 standard errors from NEST's. The largest
distances are 2.8 for `region`, 1.5 for Brunel and 2.2 for the microcircuit. The test suite makes the same comparison with three other seeds.

The microcircuit is the published one, at 0.1 ms.

The multi-area model of Schmidt et al. (2018) ran as one module, with its published delays, and was compared with the published rates of NEST's runs. In the ground state, for one seed from 0.5 to 2.5 s,
each of the 254 populations was within 10% of its rate. The mean error, weighed by spikes, was 0.5%, and a second had 64.2 billion events where NEST's rates give 64.0.

In its metastable state, activity swings between 17 and 150 million spikes a second. After the first half second, the populations' mean rate was 15.0 Hz over 2.5 s for one seed, and 18.5 over 6 s for another,
where NEST's long run has 17.4. They had 287 and 356 billion events a second. As 32 modules, with delays of at least 1 ms between them, the first seed gave 13.6 Hz.

`build/test_engine --gtest_filter='*FullSize*'` tests degrees, delays,
weights, shared inputs and the independence of noise on 200,000 neurons and 200 million synapses.

## Python

`PYTHONPATH=build/python .venv/bin/python benchmarks/python_client.py`, after `make test`, on 32 lightly loaded cores of an AMD EPYC (Zen 5):

| Record | Reading in Python, against C++ | SONATA | NWB | Neo, one module |
|---|---|---|---|---|
| 0.4 million spikes in 400,000 ticks | 0.035 s, 1.19 times | 0.08 s | 1.4 s | 0.7 s |
| 4 million, 40 modules | 0.17 s, 0.95 times | 0.29 s | 2.8 s | 0.6 s |
| 100 million, 40 modules | 0.97 s, 1.11 times | 3.3 s | 17 s | 3.9 s |

On a busy machine the ratios were 1.1 to 1.6. A Python sensor at 1 kHz had all of 20,000 samples accepted with 32 channels, and 99.6% with 4,096.
`send()` takes under 30 µs.

## Real time on one machine

Three runs each, in turn with version 0.1.0, on 32 otherwise idle virtual cores of an AMD EPYC (Zen 3), with seed 83. Figures are medians, with the range where it is wide. The records' digests are equal.
Cores are processor seconds for a simulated one. The first three rows are unpaced. Rows marked * are of ddb8451, and the others of 5d4b688. [The journal](one-machine-runs.md) has every run.

| `--neurons` and options of `myelin run` | Time | Ticks late; worst, ms | Cores | 0.1.0: time | Late; worst | Cores |
|---|---|---|---|---|---|---|
| `region`, `--copies 1 --threads 1 --split off` | 1.09 | | 1.3 | 1.03 | | 1.2 |
| `lab`, `--copies 1` | 2.58 (2.56 to 2.74) | | 71 | 2.72 (2.63 to 2.81) | | 76 |
| `lab` of 1,000, `--nodes 4 --threads 4` * | 0.12 | | 2.1 | 0.20 | | 2.1 |
| `lab` of 20,000, `--nodes 8 --threads 3 --even --link-delay 2+1` * | 1.00 | 4.4% (2.6 to 29); 7 (5 to 22) | 21 | 1.00 | 2.4% (2.2 to 99.5); 10 (9 to 346) | 22 |
| `tight` of 20,000, the same with `2+0.5` * | 1.19 | nearly all | 25 | 1.27 | nearly all | 22 |
| `burst` of 16,000, `--nodes 6 --threads 4 --link-delay 0.5+0.2` * | 1.00 | 12% (11 to 21); 416 (376 to 498) | 17 | 1.00 | 21%; 731 (647 to 738) | 17 |

The goal of at most 0.1% late ticks is **missed** with 20,000 neurons and those long links. `burst` just meets its goal of 0.6 of 0.1.0's worst lateness.
`region --plastic`, run as in the first row at 68a57ce, takes 3.76 where `region` takes 1.06, and 338 MB in the largest node. That was with 16-bit weights, as were all figures of `--plastic` on this page. The [present arithmetic](../docs/guide/learning.md#speed) takes about 4 times as long as `region` too, and 6 bytes a plastic synapse.

`benchmarks/hops.py` times runs that [messages](../docs/internals/tick-path.md#messages) decide. These are medians of three seeds, on an AMD EPYC (Zen 3) of 32 cores, of 80e65ec9 in turn with 0.2.0:

| | Time | Cores | 0.2.0: time | Cores |
|---|---|---|---|---|
| `regions`: six full ones in loops of 2 ms, on 9 threads, unpaced | 1.03 (0.88 to 1.06) | 9.6 | 1.26 (1.15 to 1.30) | 9.5 |
| `fixed`: `lab` of 2,000 on 5 nodes of 2 threads, with no late tick | 1.00 | 3.9 | 1.00 | 4.8 |
| `full`: `lab` of 20,000, which fills 8 nodes of 2 threads | 1.00, with 58% (37 to 90) late | 20.3 | 1.02, with 82% (6 to 99) late | 20.5 |

The first two **miss** their goals, which are 0.8 of the time and 0.65 of the cores.

The uneven brains are at `--scale 0.125`, for 2,300 ticks with `--nodes 6 --threads 4 --copies 1 --pace off`. These are medians of three runs of 80e65ec9, in turn with 0.2.0, on an idle AMD EPYC of 32 cores with AVX2.
The first start was timed once.

| Brain | Time | 0.2.0: time | First start, s | 0.2.0: first start | Goal: 0.7 of the time |
|---|---|---|---|---|---|
| `mammal` | 0.54 | 0.57 | 2.1 | 3.5 | **missed** |
| `cerebellar` | 0.49 | 0.55 | 1.2 | 2.8 | **missed** |
| `sleep` | 0.93 | 1.07 | 3.9 | 7.7 | **missed** |

Each row below is one series of `benchmarks/failover.py lab --neurons 4000 --failures 12` at 68a57ce, which pauses and kills nodes in each role. Both records equal their reader's and their replay's.

| Options | Failures with a late tick; over 10 ms | Worst, ms | A reader waits, s | Copies are back, s |
|---|---|---|---|---|
| `--split 2 --nodes 6 --threads 3` | none | | 0.16 to 0.20 | 0.9 to 1.2 |
| `--stored --nodes 3 --threads 4` | 3; 1 | 17 | 0.16 to 0.20 | 1.0 to 1.3 |

The goal of no tick over 10 ms late is **missed** on three nodes. That tick came 2.2 s into a pause of the input log's leader, when the bare timer was at most 1.8 ms late and a bare sync took up to 13 ms.
In one series of 30 pauses and kills of leaders, members, relays and holders (`--neurons 1000 --nodes 10 --threads 1`), no tick was over 10 ms late, every sample was accepted, and the record equalled its replay's.
Cut links have been timed only in the simulation.

## After a burst

These are on the simulation's clock, from `myelin_sim --mode burst --seeds 0..49`: eight noisy machines that are half full, two spares, and 110 ticks that cost 18 times as much. Each is the median of five seeds.

| in the burst | 32 modules: worst lateness, ms | on time after, s | 12 modules: worst lateness, ms | on time after, s |
|---|---|---|---|---|
| nothing fails | 376 | 1.0 | 530 | 1.6 |
| a machine becomes three times slower | 438 | 1.1 | 648 | 1.9 |
| a machine is lost | 474 | 1.2 | 648 | 1.8 |
| both | 546 | 1.5 | 709 | 2.0 |

`benchmarks/after_a_burst.py` measures the same with real processes. It needs 32 idle cores that keep pace before the burst, so lower `--neurons` on slow ones.
These are medians and ranges of three runs of cb8f5e51 with 16,000 neurons a module and 11,000 ticks, in turn with 0.2.0 on an idle Zen 3. Every record equalled its replay's.

| | Worst lateness, ms | On time after, s | 0.2.0: worst lateness | On time after |
|---|---|---|---|---|
| `slow` | 661 (590 to 666) | 2.9 (2.8 to 3.0) | 888 (850 to 1,028) | 3.8 (2.8 to 5.8) |
| `lost` | 691 (636 to 787) | 3.0 (2.3 to 3.3) | 1,157 (800 to 1,347) | over 5.9 (once 2.5) |

The goals are 0.6 of 0.2.0's lateness and 0.4 of its time. Only the lateness of `lost` meets them. [The journal](helpers-on-real-processes.md) says where the rest goes.

## Long runs

`benchmarks/long_run.py`: 3.6 million ticks, unpaced, of four regions of 1,000 neurons on 3 nodes, with the rover in lock-step. One run of 0.1.0, of 14 minutes on 12
crowded cores of an AMD EPYC (Zen 5).

| At tick | Largest node, MB | Module and input logs of all nodes, MB | A killed member: 2,000 more ticks saved, s | and its record checked, s | `resume`: running again, s |
|---|---|---|---|---|---|
| 180,000 | 50 | 11 | 0.48 | 0.53 | 0.62 |
| 540,000 | 60 | 17 | | | |
| 1,980,000 | 63 | 18 | | | |
| 3,420,000 | 64 | 16 | 0.80 | 2.1 | 0.71 |

The record takes 1.74 bytes a spike in each copy at this size, and 1.24 for 40 modules of 200,000 Poisson cells at 4.1 Hz. Each member also keeps 140 bytes a tick of
input log, nearly all of it the 32 channels' samples. Two things grow with the run: a restarted node reads its whole record in the
background, and after `resume` a rover in lock-step drives its whole way again, which took 3.4 s longer at the end.

## 400 nodes

`benchmarks/many_nodes.py` runs nodes as processes, each with two tiny modules, on a slowed clock. Times and rates are by that clock. Each column is one run on 8 cores of a busy AMD EPYC (Zen 5),
with `--slower 6`, or `--paced --slower 8`. Two figures are the median node's and the most.

| | 40, idle in lock-step | 400 | 40, paced | 400 |
|---|---|---|---|---|
| cores | 0.043, 0.098 | 0.011, 0.10 | 0.077, 0.19 | 0.079, 0.27 |
| sockets | 19, 26 | 19, 27 | 19, 26 | 19, 28 |
| messages a tick: mean and most | | | 0.51, 1.4 | 0.59, 1.3 |
| MB | 8.6, 8.9 | 11, 13 | 6.0, 6.4 | 8.3, 13 |
| a killed node's modules are on two others, s | 0.80 | 1.1 | 0.78 | 1.1 |
| `run`, to the first tick, s | 0.96 | 3.9 | 0.82 | 3.5 |
| `status`, s | 0.02 | 0.22 | 0.02 | 0.29 |
| `stop`, s | 0.07 | 0.59 | 0.03 | 0.67 |
| `resume`, s | 0.12 | 1.1 | 0.12 | 0.81 |

The node that coordinates the [repair of stored runs](../docs/internals/upkeep.md#repair-units) is connected to every other. After the resume and the failover, the most sockets were 28 of 40 nodes, and about 400 of 400.

## A thousand simulated nodes

`build/growth_bench --nodes 1000 --ticks 256` runs the nodes' code in the [simulation](../docs/internals/testing.md), with the lab's wiring and eight copies of two-neuron modules on each node. Times are the processor's, from one run
on a loaded machine. The smaller cluster is one of ten that run side by side (`--nodes 100 --clusters 10`), so that caches are about as cold.

| For a tick | 100 nodes, 400 modules | 1,000 nodes, 4,000 modules |
|---|---|---|
| most messages of any node | 16.2 | 16.9 |
| bytes: the leader; a median node | 4,700; 1,800 | 16,200; 1,900 |
| µs: the leader; a median node | 781; 470 | 1,325; 621 |
| of those, on the leader's own thread | 285 | 649 |
| that thread's longest turn, ms | 0.9 | 5.7 |
| memory, MB: the leader; a median node | 8.1; 7.5 | 71; 66 |

Memory **grows with the model**, since every node has all of it: about 1 kB for each link. So does the leader's work in a run that is late, or whose nodes have no [mirrors](../docs/internals/protocol.md#pairs).
With `--fail leader`, no tick of the 1,000 nodes is late in simulated time, and the saved mark is at most 196 ticks back. The simulation does not charge for the leader's turns. With 600 nodes, the longest after a failure is 6.3 ms, which is about the input log's patience.

## The full `lab` of 0.3.0, against 0.2.0

The goals are at most 0.1% of ticks late for 5 minutes, with over 99.8% of the samples accepted, and a replay in 0.65. All three are **missed**.

| | 0.3.0 | 0.2.0 |
|---|---|---|
| ticks late in one run of 5 minutes, % | 3.4 | 2.9 |
| worst lateness, ms | 77 | 82 |
| samples refused, % | 0.8 | 0.4 |
| stolen from the rover's machine, % | 12 | 7 |
| readable at p99.9, ms | 505 | 304 |
| cores; machines | 97; 26 | 89; 22 |
| messages a tick | 264 | 170 |
| ticks late in three runs of 10 s, % | 15, 0, 0 | 0, 0, 0 |
| time of their unpaced replays | 0.82, 0.70, 0.70 | 0.73, 0.78, 0.75 |

Each record equalled a live reader's, and each of today's its replay's. Late ticks come in spells, while several machines stall at once, and lost time comes back at a quarter of a ms a tick.
Refused samples follow the time that is stolen from the rover's own machine: 19% were refused when that was 38%. So give a robot a quiet one.

## The engine alone

The engine's page had these until 0.4.0. All rows but one of the first table, and the last table, are of builds of 0.1.0, whatever the text says of numerics 3.

The engine alone on one thread of an AMD EPYC (Zen 5), in a very busy virtual machine, under numerics 3. With
[coarse weights](engine-short-sums.md), `region` takes 0.87 of such times on Zen 3, and [its burst 0.75](kernels-on-zen-4.md#against-030). Times are seconds for each simulated second: the best and
worst of five runs with `avx512-vaes`, and the best with `avx2-vaes`. The other columns are the best with `avx512-vaes`.

Below the fourth row, 200,000 sources at 4.75 Hz drive 200,000 `IF_curr_exp` cells with Poisson noise, through `fixed_outdegree = 1000` with
normal weights and delays of 1 to 3, except for what the row names. That is 950 million events a second, as in `region`.

| Model | Best | Worst | AVX2 | ns for each event | Start-up, s | Memory, MB |
|---|---|---|---|---|---|---|
| `region` | 0.54 | 1.58 | 0.77 | 0.57 | 0.4 | 16 |
| `region` in a burst without end | 13.0 | 26.1 | 14.6 | 0.49 | 0.3 | 24 |
| `region` in silence | 0.07 | 0.12 | 0.07 | | 0.4 | 16 |
| `lab`, 40 modules of 2,000 | 0.39 | 1.37 | 0.42 | 0.96 | 0.1 | 12 |
| `IF_curr_exp` | 0.63 | 1.76 | 0.74 | 0.66 | 0.2 | 19 |
| `IF_curr_delta` | 0.62 | 1.61 | 0.84 | 0.66 | 0.3 | 19 |
| `Izhikevich` | 0.58 | 2.95 | 1.17 | 0.61 | 0.3 | 21 |
| `IF_cond_exp` | 0.72 | 1.22 | 1.44 | 0.76 | 0.4 | 19 |
| `EIF_cond_exp_isfa_ista` | 0.88 | 1.78 | 1.52 | 0.93 | 0.3 | 21 |
| drawn parameters | 0.63 | 1.14 | 1.27 | 0.67 | 0.3 | 23 |
| constant weights | 0.54 | 1.41 | 0.69 | 0.56 | 0.3 | 19 |
| lognormal weights | 0.56 | 1.16 | 1.12 | 0.58 | 0.3 | 19 |
| delays 1–20 | 0.96 | 1.46 | 1.08 | 1.01 | 0.4 | 25 |
| delays 1–255 | 2.37 | 9.59 | 1.95 | 2.49 | 0.5 | 113 |
| fan-out 1 | 0.17 | 0.43 | 0.25 | | 0.0 | 10 |
| fan-out 100 | 0.19 | 0.99 | 0.41 | 2.05 | 0.0 | 11 |
| fan-out 100, delays 1–20 | 0.25 | 0.70 | 0.36 | 2.59 | 0.1 | 17 |
| fan-out 100,000 from 2,000 sources | 0.58 | 2.14 | 0.98 | 0.61 | 0.3 | 8 |
| 500 projections | 0.80 | 2.03 | 0.86 | 0.85 | 0.3 | 12 |
| `fixed_total` | 0.56 | 1.81 | 0.96 | 0.59 | 0.6 | 20 |
| `fixed_indegree` | 1.06 | 2.00 | 1.13 | 1.11 | 1.1 | 411 |
| `fixed_indegree`, delays 1–20 | 1.99 | 3.38 | 2.42 | 2.10 | 1.4 | 423 |
| `probability` | 1.17 | 1.47 | 1.17 | 1.24 | 0.7 | 19 |
| `all_to_all` from 1,000 sources | 0.66 | 1.71 | 0.82 | 0.72 | 1.5 | 392 |
| `one_to_one` | 0.18 | 0.74 | 0.26 | | 0.0 | 12 |
| `file` of 10 million rows, delays 1–20 | 0.82 | 2.24 | 0.64 | 17.18 | 0.4 | 228 |

The sources, noise and neurons alone take about 0.17, which is most of the time at low fan-outs. Two things cost over 3 times `region` for each
event besides. With 255 delays a subrow has few synapses, and finding and drawing subrows is most of the time. Queues write and read every event.
Without wide AES, as in `avx2`, `region` takes about a quarter longer.

### On several threads

```sh
benchmarks/engine/survey.py build/myelin --scaling 7
```

Real runs with unpinned threads, in ms a tick: medians of three, each model on an idle virtual machine of 8 cores. Thread time is that of all seven together.
Sparse synapses gain least, since their stages take little longer than waking a thread does.

| Model | One thread | Seven | Thread time |
|---|---|---|---|
| `region` | 0.96 | 0.25 | 1.26 |
| `mammal`'s largest area | 8.77 | 1.52 | 10.0 |
| cerebellar zone, with its inputs at 16 Hz | 5.99 | 1.68 | 8.54 |
| sleeping area | 2.60 | 0.80 | 4.87 |
| cortical area | 1.23 | 0.25 | 1.35 |
| striatum | 0.22 | 0.14 | 0.40 |
| one band | 0.96 | 0.24 | 0.90 |
| 2,000 cells with 80,000 inputs each | 0.76 | 0.19 | 0.76 |
| delays 1–20 | 1.42 | 0.39 | 1.91 |
| fan-out 100 | 0.28 | 0.21 | 0.51 |

### The multi-area model on 39 machines, on the way to 0.3.0

With its 32 areas as modules, delays of at least 1 ms between them and `--copies 1`, the multi-area model took 11.5 in one run on 39 virtual machines of 8 cores. An area's tick took 1.4 ms in the median,
but each tick waits for the slowest machine and packet, and one ping in a hundred took 13 ms. On the same machines, `lab` with its six cerebellar modules at 0.1 ms kept pace for 4 s,
though 13% of its ticks were late, by up to 25 ms, against 0.07% of plain `lab`'s.

## Separate machines, beside earlier releases

The performance page had these comparisons while 0.4.0 was built. In the first table, "now" is 20fd982a.

| | Now | 0.3.0 |
|---|---|---|
| ticks late, % | 0.19, 0.57, 0.61 | 28, 25 |
| worst lateness, ms | 52, 34, 33 | 780, 1,778 |
| readable at p99.9, ms | 133, 137, 138 | 984, 529 |
| samples refused, % | 4.6, 1.1, 2.4 | 2.5, 5.5 |
| stolen from the rover's machine, % | 13, 8, 11 | 8, 14 |
| cores | 83, 83, 84 | 97, 96 |
| messages a tick | 149, 151, 149 | 251, 266 |

In the next two it is 0.3.0.

| | Worst lateness, ms | On time after, s | 0.2.0: worst lateness | On time after | Goal |
|---|---|---|---|---|---|
| nothing fails | 579, 670, 673 | 2.5, 3.9, 3.1 | 718, 683, 706 | 4.5, 3.2, 5.1 | 500 ms, 2 s |
| a machine is lost | 660, 937, 840 | 2.8, 4.3, 5.0 | 1,314, 767, 798 | never, 4.4, 4.0 | 700 ms, 3 s |
| a machine is slowed | 807, 675, 775 | never, 2.3, 2.8 | 734, 759, 656 | 3.9, never, 2.5 | 700 ms, 3 s |

| Model | Now | 0.2.0 | One minute, now | What limits it |
|---|---|---|---|---|
| `lab --plastic` | 1.17, 1.06, 1.00 | 1.44, 1.26, 1.27 | 1.04 | modules that learn, on the poorest machines |
| `mammal` | 1.32, 1.00, 1.02 | 1.13, 1.10, 1.00 | 1.02 | the loop of 2 ms between its largest module's [parts](../docs/operations/parts.md) |
| `cerebellar` | 1.05, 1.00, 1.00 | 1.38, 1.08, 1.08 | 1.13 | its largest module's parts, and slow links between its zones |
| `sleep` | 2.44 | 2.73 | | computing, on whichever machines a wave has reached |
| `tight` | 1.02, 1.05, 1.01 | 1.09, 1.05, 1.06 | | the round trip under its own messages |

On one machine, whose host often held its cores back, 0.2.0 was disturbed less, and took 0.7 to 0.9 of 0.3.0's times. [Every run of both](timed-against-0.2.0.md#the-last-series-891e1d0e) is recorded.
