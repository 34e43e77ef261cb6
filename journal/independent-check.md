# The independent check

The check was made by a model that wrote none of the system. It listed the promises afresh from the design and from `docs/`, compared
that list with `tests/faults/promises.md`, closed the gaps, and held recorded histories against it.

## Gaps in the check

The list and the checker dated from before datagrams, relays, witnesses of samples, trailing copies and the placement by loops.

| gap | how it showed | now |
|---|---|---|
| The witness circuit's spikes did not travel | `myelin check` put all four of its modules on one node with 3 and 6 nodes, and with 4 nodes and one copy. Causality across the network then rested on the replay, which is the system itself | each is pinned to the next two nodes |
| No test had a relay | they begin at 10 nodes, and the largest cluster had 6 | 12 nodes with 5% loss; each outside the input log is killed or paused in turn |
| No packet was ever lost, repeated, reordered or damaged on real sockets during a run | | 30% are meddled with, across a kill and a restart; then all are lost |
| No crash met a trailing copy | | a node is slowed, everything crashes, and its twin's disk is removed. A temporary print showed that copies do take blocks and checkpoints in it |
| A sample that only one follower has | | clients are cut off from the leader and a follower |
| A damaged length in a record | | a further kind of bad disk |
| A sample that is never answered passed | `unanswered` agreed with any log | `check_samples_are_answered` |
| Totals, holders and members were not looked at | | `check_totals`, `check_placement` |
| A sample had to be 500 ms overdue to be judged | on a busy machine a client's clock is not good for less | samples 3 ms overdue are sent and counted, but not judged |

Each new check has a doctored history that it must catch; there are 28. The tests grew from 66 to 73.

## Review of changed tests

| change | as strict? | done |
|---|---|---|
| The tests' relay forwards UDP (8d2505b) | In intent. Nothing showed that frames used it, and its threads took all of Python's time, so that partition tests ran for minutes | A process of its own; the tests wait until frames go through it |
| Refusals for a tick out of range, and samples that bypass the leader (1c7e975) | Stricter | |
| The simulation's excuses for stepped clocks, readers and unsealed ticks (1c7e975) | Stricter | |
| The limit of one empty log segment, added and removed again (1c7e975, 46fcc3c) | As before it was added | |
| A failed launch is excused if a founder refused it (46fcc3c) | Stricter than at first, but wider than its reason: any founder that lacked the run counted | The command must also have heard a refusal |
| A node has been answered once a bulletin names its process (033069e) | Yes: a random incarnation in place of a time stamp. Only the leader's own bulletins give the true clock | |
| Datagrams, fan-outs of 1 and 2, the `noise` mode and the `sluggish` fault in the simulation | Additions. `sluggish` is let off the note in the log, as `slowed` was, and no limit moved | |
| `growth_test.cpp` | New, with a control that has no relays | |
| `census_test.cpp`: bursts (cd5a414) | No: the rewritten test never raised the synaptic events, so the rule for one copy had no test | That test is back, for one copy |
| `census_test.cpp`: any substitute will do (cd5a414) | Weaker, but the rule of a node's own side is gone from the product | |
| `repair_test.cpp` (6ea056f, 41d6b6e) | Yes: the old cases are put in the running phase, and keep their limits | |
| `module_log_test.cpp` (033069e) | Yes: the disk's count of syncs, and what is recovered from it, replace the log's own count | |
| `sensor_desk_test.cpp` (3e38cc3) | Yes: the latest seal moves by the documented 3 ms; the earliest, and the answers, are unchanged | |
| The fine integration in `conductance_test.cpp` (34e1d9e) | Yes: the mean conductance over a step is the better reference (the start's value was 0.25% too high for a 0.2 ms synapse). The 1% limit stands, with four more cases | |
| Longer waits and fewer seeds in sanitized builds (1f6e86c) | Yes: ordinary builds are unchanged, and only the time after which a wait counts as a hang grows | |

## Findings

| | finding | outcome |
|---|---|---|
| 1 | Under overload, each take-over of the input log called another node too slow and moved modules: up to 5 times a second, where the manual says 10 s. One test never became whole | 52f462e keeps the verdict in the ledger |
| 2 | A trailing copy saves its twin's blocks, so those ticks are published after one computation | stated among the limits in `docs/promises.md` |
| 3 | A sample that arrives after the run's end still gets a late marker, which a reader that has ended does not see | The answer and the log agree, so the test was wrong: the last reader now waits for the sensors |
| 4 | `test_the_run_waits_for_a_paused_module_and_reports_the_overruns` saw no wait: it had paused both holders at tick 160, and in the first 256 ticks a new holder recomputes a module from its senders. Every check of that history passed | The test was wrong. It now pauses after 500 ticks, with the same limits |

A slip of the check's own, in a rehearsal: a script that gave "the leader" an old disk did so to each successor too, within 60 ms, and
then emptied two. That is past the stated limit of one machine's data at a time. With four old disks and two empty ones, the run stopped
and `resume` refused it. With two old and one empty, another run finished and passed every check.

## Results

