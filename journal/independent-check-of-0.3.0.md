# The independent check of 0.3.0

The tester is a model that wrote none of Myelin. It checked **53c7fe85** on one machine, which other work kept at a load of about 100 on 32 cores. Timings were not judged.

## Method

Each node had a network namespace of its own, and cuts were made with packet filters. For power cuts each disk was a file system in a file, and was replaced by a copy of that file, so that unsynced writes were lost.
The model has 11 modules with steps of 1 to 0.1 ms, two kinds of own cells, all four learning rules, and a burst every 1.5 s. Faults in paced runs were aimed at the start of a burst.

The recorder of `tests/faults` wrote down a sensor, two actuators, the readers and `status`. A robot of the tester's wrote down its offers, timed events and interventions, and what `now` and `at` gave.
The spikes of two chains of cells follow from the input log by counting, one at 1 ms and one at finer steps through an own cell, so they check delivery without trusting a replay.
Each recorded run was stopped, resumed, verified, replayed, gathered, and forked at a random tick.

## Promises and verdicts

| promise | tried with | verdict |
|---|---|---|
| A spike is taken in once, in the tick and step in which it is due | 206,677 ticks of seven runs, with 91,824 spikes of the fine chain | held |
| Readers get all saved ticks in order, and the saved mark never moves back | the same runs | held |
| Receipts agree with the input log, which has nothing that was not sent | the same | held |
| Late ticks are listed, each with a cause | the same | held |
| A sample that misses its deadline is never accepted | samples sent up to 10 ms late, also while members and the robot stall for 4 to 40 ms | held under one clock; see below |
| A lesion acts if and only if it was accepted | 1,362 silenced spikes | held |
| Replays, forks and gathered copies have the run's spikes and learnt weights | 9 runs | held |
| The log has each tick's newest offer | 39,038 accepted offers | held; see below |
| `now` and `at` give the record's values, and `now` none before the run's tick has passed it | the robot | held |
| In lock-step the same robot gives the same record | 400 steps through faults, against a calm run | held |
| One node may be killed, paused, slowed or cut off, or return with an old or empty disk | 21 faults, with 1, 2 and `auto` copies | held |
| A power cut loses no saved tick, also with an old, an empty or a missing disk | 4 cuts | held |
| One of three zones may be lost | two wiped, and one cut off | held |
| A module that loses both holders is recomputed | twice | held |
| Runs that share a cluster have their own nodes, and a third waits | three runs | held |
| A drained node holds nothing that a run needs | a machine added, and three nodes drained and then wiped | held |
| Runs of 0.2.0 read, verify, resume, fork and replay to their bits | a local run and a cluster's, with learning, a lost holder and a crash | held |
| Programs from the manual of 0.2.0 work | that release's 8 tests of its Python pages and tutorial | held |

Not tried: separate machines, full sizes, full or damaged disks, ROS, the C++ examples of 0.2.0, and the 200 ms in which a tick is to be readable.

## Findings

- **A sample that is sent late in an outage can be accepted after the resume.** The sender's old clock runs on, its samples for open ticks go again, and the new clock finds them early. Hundreds were accepted so in each run with power cuts.
  That is as documented, and the check was wrong to count them. It now judges only samples that were answered under the clock under which they were sent. No run without a power cut accepted one that was over 2 ms late.
- **After a resume, `now` gave a tick that `time_until` put up to 81 ms ahead.** `tick` had already passed it, as if the new clock stood at its first tick until it began. The check now goes by both.
- **Once, in a trial run, the log had a connection's first offer and not its second of the same tick.** The client's estimate of the clock moved by 1 ms about then. That is not traced.
- **The replay of a crashed local run of 0.2.0 had other rows in `export inputs` than that run.** They are samples sealed past the saved mark, which 0.2.0's own replay leaves out too. The check was wrong, and now compares the saved ticks.
