# The targets of 0.3.0

Each figure is the latest that the journal has, and its link gives the commit and the machine. Times are seconds for a simulated second, and ratios are to 0.2.0, which ran in turn.
"Ordinary machines" are the [five sets](on-separate-machines.md) of virtual ones with 8 cores each.

A miss should have two designs that were built and measured on that target's work, and the last column then begins with *Two*.
It begins with **Fewer** if the other was only simulated, judged on paper, measured on something else, or a setting or earlier version of the same design. 0.2.0 does not count as one.

| Target | Figure | Result | Designs measured, for a miss |
|---|---|---|---|
| **Losing nothing** | | | |
| No old disk is trusted | [Going on takes all three members](all-three-members.md) or `--without` | met | |
| That rule leaves less code | [About as much](all-three-members.md#what-looks-needless-and-stays) | **missed** | **Fewer:** one was built |
| A zone's loss costs no saved tick | [Built](zones.md), for holders, members and saving | met | |
| The known wrong answers are mended | Each has a page in `bugs/`. [No marker follows a run's end](markers-for-very-late-input.md#why-no-marker-follows-the-end) | met | |
| `lab` outlasts restarts, a wiped zone and a power cut on nine nodes | A test in `tests/faults/test_zones.py` | met | |
| `make build` in 15 core-minutes | [17.6 against 66.7](build-time.md#the-build). It was 14.3 on a faster machine before the new features. The last commit was not measured | **missed** | **Fewer:** one unit for each target. Less optimization was timed on one unit only: 49 to 57 s against 62 |
| `.ci/run` in 15 minutes | Not yet timed in its last form | **given up** | [Side by side](build-time.md#not-all-stages-side-by-side) it took 13 to 16 minutes, but fault tests failed. The Python tests now follow the other stages |
| 10,000 fresh seeds of `myelin_sim` | [None failed](all-three-members.md#what-10000-fresh-histories-leave) at e5a91d6 or 53c7fe85. Not repeated on the last commit | **open** | |
| The same with `--commands` | 12 failed at 46b8fdf, and were mended, as were two later ones. None of about 6,500 failed at 53c7fe85. Not repeated on the last commit | **open** | |
| **Catching up, on one machine** | | | |
| A slow node in a burst: 0.6 of the lateness, 0.4 of the time | [0.74 and 0.77](helpers-on-real-processes.md#against-the-targets), as medians of three and not seven | **missed** | **Fewer:** the controller's [first version](timed-against-0.2.0.md#paced-d0833b39) gave 0.99 and 1.14. [Warm spares](helpers-on-real-processes.md#designs-that-lost) were only simulated |
| A lost node in a burst: the same | 0.60, and at most 0.51 | lateness met, time **not shown** | **Fewer:** the first version gave 1.09 and 1.30. More frames while late left the pace as it was |
| Six regions in loops of 2 ms: 0.8 | [0.82](timetables.md#where-it-stands) | **missed** | **Fewer:** the timetable's first version gave 0.91 |
| `lab` of 2,000: 0.65 of the cores | [0.81](timetables.md#where-it-stands) | **missed** | *Two:* rounds 0.85; with [sleeping through packets](timetables.md#fixed-costs-again) too, 0.81 |
| The simulation has slow and lost nodes in a burst | [`--mode burst`](late-runs.md) | met | |
| The controller does not flap on sound machines | No figure of its own. On ordinary machines, nodes [were called too slow and came back](on-separate-machines.md#what-the-four-sets-showed) in turn | **not shown** | |
| `check` agrees with the run | [Two cases are mended](agreeing-with-runs.md). The metastable state is still costed as the ground state | **partly met** | **Fewer:** four settings of one spread gave 8 to 26 million spikes a second for 46 |
| **Catching up, on ordinary machines** | | | |
| `lab` for 5 minutes: 0.1% late, or a fifth of 0.2.0's | [3.4% against 2.9%](on-separate-machines.md#the-fifth-set-53c7fe85), one run each | **missed** | **Fewer:** one build ran that long. The designs for the replay's pace bear on it |
| 99.8% of its samples are accepted | 99.2% against 99.6% | **missed** | **Fewer:** [samples by UDP too](the-sensors-path.md). [The log by UDP](leaders-that-stall.md#design-2-the-logs-messages-in-packets-too-lost) was compared only by the age of seals, which it left alone |
| Its replay: 0.65 | [0.82, 0.70, 0.70](on-separate-machines.md#the-fifth-set-53c7fe85) | **missed** | *Two:* [yielding between tasks](preempted-tasks.md) −2.5%; trading cores +5.9%. [More departures](timetables.md#on-separate-machines) gave −2.3% |
| `burst`: 500 ms late, on time in 2 s | [579 to 673 ms; 2.5 to 3.9 s](on-separate-machines.md#the-fourth-set-391970e6) | **missed** | *Two:* helpers 670 ms; [modules in halves](helpers-on-real-processes.md#designs-that-lost) 1,500 ms |
| With a machine lost: 700 ms, 3 s | 660 to 937 ms; 2.8 to 5.0 s | **missed** | **Fewer:** [handing over](helpers-on-real-processes.md#against-the-targets) within a block gave 755 ms, and at its end 963 on another set |
| With a machine 10 times slower: the same | 675 to 807 ms; 2.3 s, 2.8 s and never. The machine was only about twice as slow | **missed** | **Fewer:** those two versions gave 978 and 1,122 ms |
| A loss outside a burst: no tick over 10 ms late | [0, 4 and 5 ms](on-separate-machines.md#the-fifth-set-53c7fe85). The worst ticks of two such runs on the third set were 11 and 18 | met on the last set only | **Fewer:** without reserves, 8 to 15 ms, but before the loss |
| `tight` keeps pace | [1.02, 1.05, 1.01](on-separate-machines.md#the-fourth-set-391970e6) | **missed** | *Two:* [frames that wait for all modules](timetables.md#on-separate-machines) −9.7%; sides that seldom hear each other +18% |
| The first tick in 5 s, with unknown costs | [2.9 to 4.7 s](on-separate-machines.md#the-fourth-set-391970e6) for six brains, but 5.7 and 8.0 for `sleep`, and 6.7 for the multi-area model | **missed** for those two | *Two*, for a cold `check` of `sleep`: [thinned modules](abridged-trials.md) 5.6 to 6.3 s; spans side by side, 7.7 for 11.4 on busy cores |
| **Learning and uneven brains** | | | |
| Additive STDP: 0.10 | [0.13](learning-in-real-time.md#targets), at a quarter of the size | **missed** | *Two:* pairs in rounds 0.15; sums from a table 0.13 |
| `dopamine`: 0.12 | 0.13, likewise | **missed** | *Two:* rounds 0.19; sums 0.13 |
| `teacher`: 0.4 | 0.39, likewise | met at that size | |
| Multiplicative STDP on one thread: 0.75 | 0.74 on a quiet host, but [0.98](timed-against-0.2.0.md#the-last-series-891e1d0e) in the last series, on a disturbed one | met once, **not repeated** | *Two:* [one fused loop](every-rule-in-vectors.md#the-multiplicative-rule) 1.09; [short loops that prefetch](learning-in-real-time.md#the-multiplicative-kernel) 0.79 to 0.82 |
| On seven threads: 0.55 | 0.60 | **missed** | *Two:* [threads that keep their pieces](threads-that-keep-their-pieces.md), 1.61 for 1.99; [pieces that taper](learning-in-real-time.md#seven-threads), 810 µs a tick for 787. Fixed targets were not built |
| `--copies auto`, and a loss under each | [Built](automatic-copies.md). The loss under `auto` was only simulated | met | |
| Three anatomies at an eighth: 0.7 | [0.94, 0.89, 0.87](uneven-brains-on-one-machine.md#target) | **missed** | *Two:* one departure 0.91, 0.79, 0.88; threads that keep their modules 0.93, 0.79, 0.84 |
| Other brains, which learn: 0.7 | [1.11 and 0.90 of the cores](uneven-brains-on-one-machine.md#what-gained), one run each on an overloaded machine | **missed** | **Fewer:** one build was measured |
| `lab --plastic` for a minute: 1% late | [88% late, at 1.04](on-separate-machines.md#the-fourth-set-391970e6) | **missed** | *Two*, in short runs on the noisiest set: [two copies](automatic-copies.md#the-default) 2.70; `auto` 4.49, with a node that hung |
| `mammal`: the same | 94% late, at 1.02 | **missed** | **Fewer:** only settings. [Three parts or five](stalls-of-large-modules.md#targets): 1.00, 1.27. [Replacing distant nodes sooner](on-separate-machines.md#the-fifth-set-53c7fe85): 1.09 for 1.11. No reserves: 1.10 |
| `cerebellar`: the same | 90% late, at 1.13 | **missed** | **Fewer:** the same settings. Two parts or three: 1.03, 1.30. Replacing sooner: 1.06 for 1.07. No reserves: 1.08 |
| `sleep`: 1.3 | 2.44 | **missed** | **Fewer:** [only settings](stalls-of-large-modules.md#targets). More parts: 2.71 for 3.05. One copy: 2.60 for 2.61 |
| A learning module's machine is lost: on time in 3 s | [One of two runs](on-separate-machines.md#the-fifth-set-53c7fe85) at full size, both late before. Within 1 s at 60,000 neurons | **missed** at full size | **Fewer:** [reserves with pages](reserves-with-pages.md). Without them, neither of two runs |
| Readers then wait 2 s at most | 0.17 and 0.21 s at p99.9. With a copy that only stores, [11 s](reserves-with-pages.md#measured) | met with two computing copies | |
| Learning agrees with NEST, and has the peers' times beside it | [5.1 × 10⁻⁵ of `w_max`](learning-in-steps.md). [Their times](../docs/guide/learning.md#speed) are beside an earlier kernel's | met | |
| **A shared cluster** | | | |
| Several runs, a queue and rival launches | [Built](sharing-a-cluster.md). The tested sweep has 4 seeds, not 20 | met | |
| Repairs and readers make no paced run late | [The runs decide nothing](bounded-memory.md#what-went-wrong), since the machine was overloaded | **not shown** | |
| A node joins in seconds, and every machine can be replaced | [0.3 to 0.7 s](joining-and-draining.md#what-it-costs) | met | |
| A drain makes no tick late and refuses no sample | 78 of 80 simulated runs. On a busy machine, four drains had 10 late ticks and 37 refused samples | **missed** | **Fewer:** one was built. [Sharing a sync](leaders-that-stall.md) left 8 of 151 simulated runs late, for 15 |
| A module whose holders are lost is recomputed | [Built](recomputing-lost-modules.md) | met | |
| Memory stays within a node's budget | [At most 205 of 212 MiB](bounded-memory.md#memory) | met | |
| In an hour's run, a window in 0.5 s and `report` in 2 s | [0.07 to 0.11 s, and 1.9 s](long-runs.md), for a small model | met | |
| A fork anywhere in 15 s | [8.3 to 8.8 s](long-runs.md#snapshots-by-default) for 1.7 GB. It copies the record, which is over 100 GB for the full `lab` | **missed** for large brains | **Fewer:** chunks that two runs share were not built |
| Repair at half the disk's speed | [0.96, 0.38, 0.50](bounded-memory.md#speed) for small, middling and large files | **missed** for middling ones | *Two:* a parcel for each file 9.5 s; files in shared parts 3.7 |
| `gather`: the same | 0.78, 0.72, 0.46 | **missed** for large ones | *Two:* turns by chunk 3.7 s; by answer 3.2, and 2.4 with shorter reads |
| 400 nodes: connections, messages, idle time and failover within twice those of 40 | [Met](four-hundred-nodes.md#against-the-targets), but one node has about 400 connections for 28 once a run is stored | **missed** for that node | **Fewer:** none was tried |
| There, `status`, `stop` and `resume` in 3 s | 0.2 to 1.1 s, by a slowed clock | met | |
| An hour's soak under faults, judged right | [15 of 15 checks](an-hours-soak.md) in 55 minutes, with 8 regions | **partly met** | |
| Its longest gap in actuator values: 20 ms | 1,501 ms on a shared disk, and 21 ms in memory | **missed** | **Fewer** |
| Its memory stays flat | It grew by 0.5 MB a minute | **missed** | **Fewer:** none |
| **Steps of 0.1 ms** | | | |
| Deterministic networks fire NEST's spikes | [Exactly](steps-within-the-tick.md#single-precision-at-a-fine-step) for current-based and Izhikevich cells, and 98.5 to 99.8% for conductance cells | met, but for those | |
| The microcircuit on 32 cores: 0.15 | [0.28](tiles-of-spikes.md#where-it-stands), where NEST takes 8.3 | **missed** | *Two:* [buckets](rounds-and-buckets.md) 0.63; tiles 0.28 |
| On 4 threads: 1 | 0.71 | met | |
| The multi-area model as one module: 8 | 12.2, 13.3 | **missed** | *Two:* buckets 15.7, 15.8; tiles 12.2, 13.3 |
| It starts in a minute | About 30 s | met | |
| As 32 modules on ordinary machines: 3 | [5.1 and 6.0](on-separate-machines.md#the-fifth-set-53c7fe85) on 16 machines; 6.8 and 9.5 on the planner's 32 | **missed** | **Fewer:** only settings, such as two senders: 5.5, 5.8. [Frames for parts of a tick](tiles-of-spikes.md#the-areas-on-separate-machines) were not built |
| The same through a machine's loss | 10.4 | **missed** | **Fewer:** one run |
| `lab` with a cerebellum at 0.1 ms keeps pace wherever `lab` does | [1.00 for 4 s, with 13% late](tiles-of-spikes.md#where-it-stands), where `lab` had 0.07% | **not shown** | **Fewer:** one run |
| The microcircuit's activity is within NEST's spread | [At most 2.2 standard errors off](../docs/guide/agreement.md) | met | |
| The multi-area model's rates and events are within 10%, and its metastable state is reported | [All 254 populations](../docs/guide/agreement.md); 64.2 billion events for 64.0. The metastable state takes 59 | met | |
| **Own cells** | | | |
| Equations give Brian2's spikes | [All 6,055 and 30,619](own-cells.md#single-precision-with-two-exceptions) of two cells | met | |
| `region` as equations: 1.25 times its time | [1.34](own-cells.md#an-accumulator-in-registers), and 1.2 to 1.3 with AVX-512 | **missed** | *Two:* a pass for each operation 1.52; an accumulator 1.34 |
| Hodgkin-Huxley networks twice as fast as in Brian2 | 7.9 times for 4,000 cells and 6.8 for 200,000, one run each | met | |
| A library of cells, and learning for experiments | [The library](own-cells.md#what-the-library-showed) and [changes of projections](changing-projections.md) are built | met | |
| 8 million cells with four arrays start in 10 s | [4.0 to 4.5 s, and 9.2 to 9.4 until five ticks are saved](large-models.md) | met | |
| SONATA networks come in | [Built](large-models.md#sonata) | met | |
| 26 of 30 published models can be expressed | [26](published-models.md), as judged by a language model | met | |
| Five examples give the published result | [Three do](published-models.md), two of them judged by Brian2. The E-GLIF circuit's interneurons fire at 20 and 19 Hz for 16 and 13. The arm learns, but has no figure to compare with | **partly met** | *Two*, for those interneurons: random wiring 10.4 and 10.3 Hz; by distance 20.0 and 18.8 |
| **Robots, checks and the manual** | | | |
| `offer`, `at`, `now`, `replay --probe`, a ROS node, and probes in the view | [Built](robots-and-ros.md). `tests/system/test_view.py` uses a browser | met | |
| The ROS node adds 2 ms at p99 | [2.2 to 2.6 ms](robots-and-ros.md#the-node) | **missed** | *Two:* two threads 3.3 to 4.8 ms; one that polls 2.2 to 2.6. The timing node changed between them |
| An independent check after the last change | [The promises that it tried held](independent-check-of-0.3.0.md) at 53c7fe85, which is not the last commit. Drains were not reached, and two findings are not traced | **partly met** | |
| Both sanitizers pass | No reports so far, but neither run was whole, and three system tests failed on an overloaded machine | **open** | |
| Runs of all four releases read, resume, fork and replay | Tested with the stored runs in `tests/fixtures/` | met | |
| A manual in three parts, with a glossary and recipes for errors | [Built](../docs/README.md) | met | |
| Its guide is followed from the wheel | A model followed it from a fresh environment, without ROS | met | |
| Public headers and tests have folders by subject | `include/client/`, and subfolders of `client`, `control` and the regression tests | met | |
| `lab` is timed beside 0.2.0 and the first working commit | [1.00 on 91 cores](on-separate-machines.md#the-fifth-set-53c7fe85), against 1.00 on 87, and 1.56 on 161 | met | |
