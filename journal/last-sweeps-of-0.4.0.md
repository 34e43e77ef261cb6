# The last sweeps of 0.4.0

The tester is a model that wrote none of Myelin but the one fix below. Other work kept the machine's 32 cores at a load of 60 to 200, so timings on real processes say little.

**The aim was missed.** It was 3,000 fresh seeds each of the default mode and `--commands`, and 300 of each other mode. The frozen code, b94578e2, got 836, 836, and 2 to 89 of each other mode, in about 6,400 core-seconds.
The aim needs about three times that even with only a few seeds of the dear modes. Only [the last section](#after-the-last-fixes) is of a later commit.

## Seeds

Seeds are 1,013 apart unless the table says otherwise, so that a short series meets all [features](../docs/internals/simulation.md#modes). "391 of 421" means that a sweep was ended with 30 of its first 421 not run.

| Mode | 2c7e7884 | 43a8b538 | b94578e2 |
|---|---|---|---|
| default | 83 from 412000003 | 110 from 640000001 | 391 of 421 from 640000002 |
| default, own cells | 42 from 5120000003 | 31 from 5310000001 | 110 of 117 from 5310000002 |
| default, random moves | 50 from 24000003 | 12 from 27000001 | 40 of 45 from 27000002 |
| default, dense | 42 from 38000003 | 10 from 39000001 | 37 of 39 from 39000002 |
| default, edited | 25 from 66000003, **1 failed** | 39 from 68000001 | 140 of 144 from 68000002 |
| default, cameras | 17 from 77400003 | 9 from 77600001 | 33 of 34 from 77600002 |
| default, convolution | 12 from 415700003 | 23 from 645700001 by 307 | 85 of 90 from 645700002 by 307 |
| `--commands` | 83 from 412000003 | 180 from 640000001 | 645 of 697 from 640000002, **1 failed** |
| `--commands`, in the range of own cells | 21 from 5120000003 | 16 from 5310000001 | 54 of 59 from 5310000002 |
| `--commands`, replacements | 50 from 50400003, **1 failed** | 16 from 50600001 | 55 of 57 from 50600002, **1 failed** |
| `--commands`, slips | 67 from 51400003 | 23 from 51600001 | 82 of 91 from 51600002 |
| `--forks` | 12 from 412000003 by 7013 | 22 from 640000001 | 81 of 85 from 640000002 |
| `--forks`, shared chunks | 6 from 86000003 by 7013 | 2 from 87000001 by 7013 | 8 from 87000002 by 7013 |
| `--forks`, random moves | 6 from 24000003 by 7013 | none | none |
| `--many-runs` | 17 from 412000003 by 7013 | 23 from 640000001 | 83 of 88 from 640000002, **1 failed** |
| `--mode failover` | 17 from 412000003 by 7013 | 23 from 640000001 | 84 of 90 from 640000002 |
| `--mode series` | 6 from 412000003 by 7013, **1 failed** | none | 3 from 640000002 by 7013, **2 failed** |
| `--mode noise` | 8 from 412000003 by 7013 | 23 from 640000001 | 85 of 87 from 640000002 |
| `--mode drift` | 8 from 412000003 by 7013 | 2 from 640000001 by 7013 | 13 from 640000002 by 7013 |
| `--mode ruin` | 12 from 412000003 by 7013 | 23 from 640000001 | 84 of 88 from 640000002 |
| `--mode diverge` | 12 from 412000003 by 7013 | 23 from 640000001 | 83 of 89 from 640000002 |
| `--mode late` | 2 from 412000003 by 7013 | none | 2 from 640000002 by 7013 |
| `--mode burst` | 8 from 412000003 by 7013 | 2 from 640000001 by 7013 | 8 from 640000002 by 7013 |
| `--mode lost-pair` | 12 from 412000003 by 7013 | 2 from 640000001 by 7013 | 13 from 640000002 by 7013 |
| `--mode weather` | 1 from 400 | none | 1 from 510 |
| `--mode weather` | 1 from 1400 | none | 1 from 1510 |
| `--mode weather` | 1 from 2400 | none | 1 from 2510 |
| `--mode weather` | 1 from 3400 | none | 1 from 3510 |
| all | 622 | 614 | 2,223 |

No seed lost or changed a spike, a saved tick or a sample.

| Seed | Kind | What it shows |
|---|---|---|
| 66010133 | **a wrong answer, mended** | [An edited fork's actuators were ahead of its clock](bugs/edited-forks-actuators-were-ahead.md) |
| `--commands` 50415198 and 50642548 | a missed mark of time | Replacing every machine made 1 and 4 ticks late. Their disks take 2.7 and 2.9 ms to sync, which is the known issue of a seat's move |
| `series` 412007016 | a missed mark of time | Saving stood for 753 ms. A keeper died while the guest of its learning module had not yet logged its tail |
| `series` 640007015 | a missed mark of time | Saving stood for 410 ms. Stand-ins were named after 130 ms, and one module of this learning model was slow to arrive |
| `series` 640014028 | a stall, **not traced** | The repair took over 20 s. Its model learns, and the message is that of [a known cause](bugs/18.7-readers-wait-after-a-leaders-pause.md). Its log was not read |
| `--commands` 640658452 | a refusal | A member left the cluster file while two nodes were off, so they never retired it. Readers refuse, and ask for `cluster up`, which the simulation then types only in seeds with slips. That fits the known issue of a missed retirement. That `cluster up` ends it here was **not tried** |
| `--many-runs` 640027353 | the simulation's fault | It sends one `Delete`, just after a resume's end, and a node ignores that for a run that it still takes for live. The command repeats it. With one repeat after 100 ms the seed passes. The simulation is unchanged |

## Runs of earlier releases

The gate reads, verifies, resumes, forks and replays a fixture of each of the five releases. Those are small local runs that ended well, so the rest was tried by hand. All of it held.

| Runs of | What was tried |
|---|---|
| all five fixtures | gathered, replayed from that copy, forked at the end and run on, forked again, and resumed without one disk |
| 12b0619e, 78 random models: 33, 30 and 15 on the three commits | Spikes, probes and weights equal that release's when read, replayed, forked at a random tick and resumed. So do forks with a new seed, a lesion and a `--set`, and replays of its own forks. The models have up to 12,000 cells a population, built-in, library and own cells, steps of 1 to 0.1 ms and the four rules. That release refused 6 more, and the tester removed the folder of another too soon |
| 12b0619e on a cluster of four | a paced run with the rover, a second sensor, learning and interventions, once finished and once killed with all its nodes. New nodes on its folders read, verified, resumed, replayed and forked both. The finished one's gathered copy and fork were read too |

No fresh runs were made with the four releases before that. Their builds did not finish in time, and 01a7080's lacked a package.

## Installing

A wheel of b94578e2 was installed in a new environment outside the checkout. Every code block of `install.md` and `tutorial.md` ran as written, and printed what the page shows. `myelin view` and `pip install .` were not tried.

## The users' scripts

Of 323 scripts of known and mended bugs, 318 ran on b94578e2, and 306 held.

| Scripts | Outcome |
|---|---|
| `stopped_run_keeps_the_nodes_threads`, `resumed_run_takes_no_machine_added_before_it`, `unpaced_record_trails_by_seconds`, `repair_waits_beside_a_live_run`, `slow_snapshot_read_stalls_a_learning_holder` | failed, and are in `tests/cases/open.txt` |
| `new_v_reset_moves_refractory_cell` | failed, since it counts on PyNN's former step of 1 ms. With `timestep=1.0` it holds |
| `probes_stall_the_loop_at_every_chunk` | failed: 94, 648 and 57 ms late after the chunks, where its control had 19, 15 and 0. Three ticks in four were late anyway, so the load is a likely cause. **Not traced** |
| `copying_old_ticks_freezes_a_camera_run` | failed: no actuator value for 6.7 s after the kill. Unlike in the mended bug, no frame was late. The load was about 170, and its control was not run. **Not traced** |
| `run_ends_well_without_a_modules_record`, `old_leader_makes_substitutes_throw_later_ticks_away` | missed their triggers. The first did so on 43a8b538 too, where the second held |
| `paused_leader_holds_readers_for_over_a_second`, `returning_member_never_catches_up` | found the machine too busy |
| `earlier_program_ruins_learning_run`, `earlier_nodes_run_without_learning`, `stop_does_not_name_a_local_runs_release` | not run, for lack of those releases' programs |
| `two_launches_block_the_cluster`, `large_cluster_runs_out_of_descriptors` | not finished and not run, for lack of time and cores |

## After the last fixes

Another model that wrote none of Myelin swept **6b034cce**, at a load of 45 to 90. **It missed the aim too:** 2,714 seeds took 5,400 core-seconds, and 4 failed. Every series ran without gaps.

| Mode | Seeds |
|---|---|
| default, 1,038 in all | 484 from 730000003; own cells, 138 from 5470000003; edited, 194 from 69100003; convolution, 104 from 735700003 by 307; random moves, 52 from 28100003; dense, 24 from 37100003; cameras, 42 from 77800003, **1 failed** |
| `--commands`, 1,038 in all | 796 from 730000003, **1 failed**; 69 from 5470000003; replacements, 69 from 50750003, **1 failed**; slips, 104 from 51690003 |
| `--forks` | 100 from 730000003; shared chunks, 3 from 87500003 by 7013 |
| `--many-runs`, `failover`, `noise`, `ruin`, `diverge` | 104 each from 730000003 |
| `drift`, `lost-pair`, `burst`, `series`, `late` | 4, 4, 3, 1 and 1 from 730000003 by 7013 |
| `weather` | 620, and 1620, which **failed** |

None of the four reported a loss or a wrong answer. Each failed again when it was run for its log, and none was tried on an earlier commit.

| Seed | Kind | What it shows |
|---|---|---|
| `--commands` 50783432 | a refusal | After a founding was cut short and a member lost its disk, `resume` asks for n9, which was drained and retired long before. A machine that was listed again had taken n9 for an added one. That fits the known issue of a missed retirement. That `cluster up` ends it was **not tried** |
| `--commands` 730768870 | a refusal | Readers ask for a member that was retired while another node was off, as in 640658452. `cluster up` was **not tried** here either |
| 77827354 | a log that is kept too long, **not traced** | At the end a member has input log that it began 37,557 entries earlier. That was about when it had failing syncs, kills and a power cut |
| `weather` 1620 | likewise, **not traced** | A keeper whose computing had moved away has module log that it began 18,720 ticks earlier. In both, the audit's bound may be what is wrong |

The two scripts that had failed untraced ran once more, at a load of 86, and **both held**.
`probes_stall_the_loop_at_every_chunk` was 13, 30 and 12 ms late after the chunks, with 233 late ticks in all. In `copying_old_ticks_freezes_a_camera_run` the longest gap was 0.1 s, and none of 300 frames was late.
That points to the load as the cause, and does not prove it.

## The rest of the seeds

On an idle machine, 6b034cce ran 5,102 more, so that it has had 3,000 each of the default and `--commands`, and 300 each of the six cheaper modes. These were started and read by a model that had written one of the last fixes. Each series goes by 307.

| Mode | Seeds | Failed |
|---|---|---|
| default | 1,100 from 850000004; 200 each from 23100004, 63100004 and 5580000004; 100 each from 33100004 and 855700004; 62 from 77200004 | 0 |
| `--commands` | 1,500 from 850000004; 162 from 5580000004; 150 each from 50200004 and 51200004 | 5 |
| `--forks`, `--many-runs` | 197 each from 850000004 | 0 |
| `failover`, `noise`, `ruin`, `diverge` | 196 each from 850000004 | 0 |

All five are refusals with every machine back, and none reports a loss or a wrong answer. In 50228862, 5580022722 and 850016889, `resume` asks for a node that had been retired or drained and removed. In 50241756 a reader says that the cluster file lacks a node that the others have not retired.
In 850137233 a fork was killed, its `stop` asked for a member that did not answer, and the halted fork then held the parent's nodes. None was traced further, and no remedy was tried. So 7 of the 3,000 seeds of `--commands` end in a refusal that the simulation forbids.
