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
| Placement: the ten brains' nodes have 2 to 6 modules, not 4 (550eb43) | No. Uneven filling is meant, but the plan has 3 to 5, and nothing held `--even` to 4 | Exactly 4 with `--even`, 3 to 5 without, and no node mixes two brains |
| Placement: 2 ms links use at most 20 nodes, not 18 (550eb43) | No, but the planner now stops at exactly 20, so the bound cannot be tighter | A new test holds the reason: those 20 must be over 5% faster than all 40 (1.32 against 1.49 ms a tick) |
| Placement: work within 12% of each node's share is checked with `--even` only (550eb43) | No: the default had no bound left, and is up to 25% over | The default must be within 15% with 10 ms links (it reaches 13%), and at most 30% over with tight ones. `docs/operations/placement.md` now says so |
| Placement: the mirror is checked with `--even` only, after expecting 7 pairs of 10 for a while (44846b8, 550eb43) | No, and needlessly | As at `first-working` again |
| Placement: a range for `batch_ticks` in place of its table (0d61c74) | No: a constant 1 would have passed | The table is back, for the present rule, beside the range |
| Placement: a loop keeps time at 2.2 ms one way, not 2.3 (f6c06c9) | No, and needlessly: the verdict turns at 2.41 | 2.3 again |
| Placement: that loop is allowed 5.5 ms, not 5 (550eb43) | Yes: still exact, and the documented mean wait for a batch | |
| Placement: members share no module, in place of being the sensor's holders (9e0fc3a) | Yes, for a new rule. But it tried two copies only. With one, members were chosen before the storing holders had their places, and shared modules on each of 8 to 12 nodes | Fixed, with a test |
| Placement: prices in the recount of a layout's cost (550eb43) | Stricter | |
| Placement: the repairs in the rows above (ab9e5b8) | Yes: read again by the second check, which did not write them. Each old limit is kept or tightened | |
| Fault tests on a slower clock under ThreadSanitizer (1db3d3f) | Stricter: they have seven modules again, not three, and no limit moved on their own clock. A wait counts as a hang after 24 or 64 true minutes, not 20. Ordinary builds are unchanged | |
| `test_export.py`: the refusal to overwrite `setup` is gone from one test (34e9f1d) | Stricter: a new test tries every file of the run | |
| `inquest_test.cpp`, `growth_test.cpp`, `lone_node.h`: fixtures take a change of leader, a speed and a backlog (936db91, e765bbf) | Yes: their defaults are the old values | |
| `census_test.cpp`: `LagWatch::see` takes each report's time (aad5938, 5d4b165) | Yes: the same case and answer. The new cases bound the rule from both sides, at 6 and 12 ticks | |
| Renamed headers and functions in other tests | Yes | |

## Findings

| | finding | outcome |
|---|---|---|
| 1 | Under overload, each take-over of the input log called another node too slow and moved modules: up to 5 times a second, where the manual says 10 s. One test never became whole | 52f462e keeps the verdict in the ledger |
| 2 | A trailing copy saves its twin's blocks, so those ticks are published after one computation | stated among the limits in `docs/operations/promises.md` |
| 3 | A sample that arrives after the run's end still gets a late marker, which a reader that has ended does not see | The answer and the log agree, so the test was wrong: the last reader now waits for the sensors |
| 4 | `test_the_run_waits_for_a_paused_module_and_reports_the_overruns` saw no wait: it had paused both holders at tick 160, and in the first 256 ticks a new holder recomputes a module from its senders. Every check of that history passed | The test was wrong. It now pauses after 500 ticks, with the same limits |

A slip of the check's own, in a rehearsal: a script that gave "the leader" an old disk did so to each successor too, within 60 ms, and
then emptied two. That is past the stated limit of one machine's data at a time. With four old disks and two empty ones, the run stopped
and `resume` refused it. With two old and one empty, another run finished and passed every check.

## Results

### On one machine

It was shared with builds and other tests, at a load of 30 to 110 on 32 cores.

| commit | `tests/faults` | fresh seeds of `myelin_sim` |
|---|---|---|
| e22bb27, the tests as they were | 64 of 66: findings 1 and 3 | 0 of 3,000 failed |
| 13caaae, with the new tests | 73 of 73 | |
| 3e34108 | 72 of 73: finding 4 | 0 of the same 3,000 |
| 4447c7b | 73 of 73 | 0 of 4,000; 0 of 400 in `failover`; 0 of 100 in `noise` |
| **8c74b58** | **73 of 73** | **0 of 5,000** |

The seven new tests take 11% of the suite's time. The first versions of two cost minutes when the machine was crowded: one shared the
tests' threads for its packets, and one used all 40 modules to make a copy trail.

### On separate machines, at 8c74b58

Twelve virtual machines of 8 cores, a round trip of 1.9 ms, and a thirteenth for the commands and the recorder. Two runs went side by
side, with one and two computing copies, each with two compute threads a node. The model was all 40 modules at 1,000 neurons, with the
witness, and a burst every 1.5 s. Both met these faults, in this order:

1. A member of the input log came back with an old disk, and then another with an empty one.
2. The nodes were split in halves, and then cut one way twice, for 4 s each.
3. Leaders were paused for 5 s and slowed tenfold (two or three nodes in each run, as the lead moved), and a whole machine was paused.
4. With 2% each of loss, repeats and reordering, four machines lost power in turn.
5. All twelve lost power, and their unsynced writes. Then again, with disks held to 200 operations a second, and the command killed.
6. One machine was destroyed, and replaced a minute later. Another lost power.

| | one copy | two copies |
|---|---|---|
| ticks | 251,584 | 275,392 |
| spikes | 116 million | 127 million |
| answers: accepted, late, refused | 457,003; 51,326; 28,752 | 503,431; 52,182; 31,208 |
| **checks passed** | **14 of 14, and `verify`** | **14 of 14, and `verify`** |
| samples 3 ms overdue that were accepted, without a `resume` between sending and the answer | 0 of 5,187 | 0 of 5,762 |
| waits of over 1.2 s for a saved tick | the partitions (4.1 to 4.3 s), two nodes paused at once (5.0 s), the two blackouts (3.0, 3.6 s) | the partitions (4.1 to 4.3 s), the two blackouts (3.5, 3.6 s) |
| late ticks; the latest | 72%; 28 s | 14%; 7.6 s |

Two things broke no promise, but are worth knowing:

- With one copy, lost time hardly came back: the run was 4.7 s late after the first partition, and still 4.7 s late 12 s on. `report`
  blames slow links and the 2 ms loops, which a round trip of 1.9 ms leaves next to no room. With two copies it was within 1.5 s again after 5 s.
- After the blackout on slow disks, two nodes warned that a segment of the module log was damaged. That was probably a write that had
  its length but not its content. Both recovered, but a power cut can thus raise a warning about a sound disk.
  Since then, zeros that run past a bad record to the end of the file count as a torn write. A gap with good bytes after it cannot be told from damage
  without marking syncs in the file, so that warning names both causes. This is tested on simulated disks only.

Not tried on separate machines: modules of full size, a small MTU, stepped clocks, and full disks. Which node was the relay is not known there,
so only the faults of all machines are sure to have struck it.

## The second check

Another model that wrote none of the system repeated the check. It read every change to the tests since 4aea530 (the last six rows of the review), and those to
`consensus`, `control`, `links`, `node`, `platform`, `protocol` and `store`. It did not read those to the engine, the model, the placement or the commands.

### Gaps

| gap | how it showed | now |
|---|---|---|
| No fault test was generous, or had a large checkpoint | a temporary print: 0.09 ms of work to 1.3 or 3.0 messages. In the simulation 9 of 99 seeds are generous | a module of 100,000 silent cells, with 1.9 ms of estimated work. It is paused, killed and slowed, everything crashes, and its twin's disk is removed |
| Zeros at the end of a log now pass for a torn write, so synced records can vanish without a warning | | a further kind of bad disk |
| The causes of late ticks now pass from leader to leader, and nothing counted them | | `check_causes` |

The three new tests took about 100 s of the suite's 1,600, summed over its five workers. The refusal to vouch for a damaged input log stays with its unit tests.
`spec/` does not model standings: it lets the operator vouch only while no disk is stale, so it can show neither that bug nor its fix.

### Findings

| | finding | outcome |
|---|---|---|
| 5 | A sluggish node was not replaced within 10 s in 2 of 2,000 `failover` seeds (61750180, 61750570). At 4aea530 none of the same 2,000 failed. A late copy now takes its twin's blocks sooner, so it hovered 10 to 53 ticks behind, over the limit of 32 for only half the time, and the other half paid off its debt | 5d4b165 lowers the limit to 8. Both seeds now take 2.6 s. Repaying only within 16 ticks also passed them all, but took up to 6.3 s |
| 6 | A blackout that was followed by `resume` left no line in `run.log` | 26c2163 |
| 7 | Sound nodes are called too slow. In the late run with one copy, one was so three times, each within a second of another node's failure or restart. With two copies, a node that came back with an old disk was so at once, in both runs. At 26c2163 three more verdicts fell on nodes that were not slowed, each within seconds of another fault, where the earlier run had none | It costs time only, and is left. The cause was not found. The last run's machines were busier, so it does not show that the limit of 8 is to blame |
| 8 | One fault test could not start its nodes: a test of another suite on the machine had drawn the same loopback network | The harness was wrong. It now claims its network with a socket |

The first guess at finding 5 was the new condition on the twin. A print showed that it had never once applied.

### On one machine

It was shared with other tests, at a load of up to 90 on 32 cores.

| commit | `tests/faults` | fresh seeds of `myelin_sim` |
|---|---|---|
| 7987c7e | 76 of 76 | 0 of 3,000 failed; 0 of 1,500 with every run forced to be generous; 0 of 100 in `noise`; 2 of 2,000 in `failover`: finding 5 |
| **26c2163** | 75 of 76: finding 8 | 0 of 3,000 |

This check has no result for `tests/faults` with finding 8 mended, nor for `failover` at 26c2163.

### On separate machines

Six virtual machines of 8 cores (AMD EPYC) with 7 compute threads each, and another for the commands and the recorder. The model was seven regions of 100,000 neurons and
the witness, with a burst every 3 s. It is generous. Each run met these faults, in this order:

1. One node came back with an old disk, and, once `verify` passed, a member of the input log with an empty one.
2. The leader was paused for 5 s, and a node was slowed tenfold.
3. The nodes were split in halves, and then cut one way, for 3 or 4 s each.
4. With 1% of loss and 2% each of repeats and reordering, two machines lost power in turn.
5. All six lost power, with two copies while one of them was slowed. Then again, with disks held to 200 operations a second, and the command killed.
6. With two copies, a member of the input log was destroyed. In the first run another then lost power.

| | 7987c7e, two copies | 7987c7e, one copy | **26c2163, two copies** |
|---|---|---|---|
| median round trip | 2.0 ms | 2.4 ms | 3.1 ms |
| ticks | 264,544 | 311,136 | 174,080 |
| spikes | 1.2 billion | 1.4 billion | 0.8 billion |
| answers: accepted, late, refused | 480,216; 53,601; 26,223 | 523,301; 106,788; 87,294 | 280,196; 71,312; 20,848 |
| **checks passed** | **15 of 15, and `verify`** | **15 of 15, and `verify`** | **15 of 15, and `verify`** |
| late ticks; the latest | 28%; 5.6 s | 79%; 64 s | 80%; 6.3 s |

- No node warned of a damaged module log after any of the six blackouts.
- In the last run, none of the 3,504 samples that were 3 ms overdue was accepted without a `resume` in between. Readers waited over 1.2 s at the paused leader (1.6 s), the partitions
  (2.9, 1.6 s), one power loss (1.5 s), the blackouts (2.5 s; 2.8 and 1.3 s) and the destroyed machine (1.7 s).
- The run with one copy fell behind from its first tick, to 0.6 of real time, though `check` called it feasible. Its placement put a loop of 2 ms links on two machines, one of which was
  seen losing 34% of its time to its host. After the second blackout it kept time. A short run afterwards made good a pause of 3 s within 7 s, so being late is not what kept it late.

Not tried on separate machines: one copy at 26c2163, regions of 200,000 neurons, a small MTU, stepped clocks, and full disks.

## The third check

A third model that wrote none of the system repeated the check. It began at 5ffa26c, and ended at d195861, after the fixes for its own findings.
It read the changes to `src/` and `tests/` between 26c2163 and that commit. No history broke a promise.

| changed test | as strict? |
|---|---|
| The large module, zeros at a log's end and `check_causes` (93fdddc); the claim on a loopback network (137e284) | Additions only. With one copy, the holder of the large module that is hurt may be its standby |
| A fifth of that module under a sanitizer (3725f09) | Yes for ordinary builds, which are unchanged |
| `census_test.cpp`: `lags()` is split in two (5ffa26c); `waits` is a share, and 10 is the old `true` (0818d67) | Yes: the same cases and answers. Each of the three new tests of 5ffa26c fails when its condition is taken out of the rule |
| `census_test.cpp`, `copy_test.cpp`, `host_test.cpp`, `lone_node.h` (4843ecf, d195861) | Additions only |

Two promises had no test on real processes: that a slow node loses its modules, with a reason in `run.log`, and that `status` names a module whose
holders are both down. Each now has one, the first with two copies only. Together they take 26 s.

### Findings

Both cost time only. The trials had six local nodes, and either `lab` at 5,000 neurons or the model of the separate machines below.

| | finding | outcome |
|---|---|---|
| 9 | With one copy, a node that was stopped for nine tenths of the time was mostly not replaced. It waits for round trips in 25 to 45% of its reports, and the rule allowed 20%. One that was starved by other processes never waits, and was replaced in 4 of 4 trials | 0818d67 compares it with the other late nodes |
| 10 | With two copies, a node that was away for 500 to 750 ms could be called too slow at its first report, since the absence counted as trailing. It showed in a restart with an old disk that took 529 ms, so it may be the rest of finding 7. Pauses of 550 and 650 ms did it in 2 of 4 trials, and those of 300, 450 and 850 ms in none | 4843ecf. At d195861, none in 6 pauses of 550 to 720 ms. A node that runs for a tenth of every 400 or 750 ms is still replaced, after 4 to 8 s |

| with one copy | 137e284 | 5ffa26c | 0818d67 | d195861 |
|---|---|---|---|---|
| a node runs for a tenth of every 10 or 50 ms, and is replaced | 4 of 12 | 4 of 12 | 12 of 12 | 4 of 4 |
| a sound node is blamed in its place | 4 of 12 | 0 of 12 | 0 of 12 | 0 of 4 |
| a sound node is blamed when another is paused for 3 s | 3 of 6 | 0 of 6 | 0 of 6 | |

The first attempt to starve a node lowered its priority beside one spinning process, which slowed nothing. Those 24 trials are not counted.

### On one machine

| commit | `tests/faults` | 3,000 fresh seeds of `myelin_sim` | `failover`: 2,000 fresh seeds, and 61750000 to 61751999 |
|---|---|---|---|
| 5ffa26c | 76 of 76 | none failed, from 73410000 | none, from 73420000; none |
| 0818d67 | 78 of 78 | none, from 74510000 | none, from 74520000; none |
| **d195861** | **78 of 78** | **none, from 75610000** | **none, from 75620000; none** |

The two new tests also passed ten at a time on 16 cores. Six at a time on 4 cores, the runs went at about half of real time, and 6 of the 12 gave up waiting:

- Five were the slow node's. Modules do not move while both copies are late, so that test needs a run that keeps time.
- In the sixth, an overloaded node had been called too slow, and the module had been on a third node meanwhile. With both holders killed, the run went on
  there, and so had no module to name.

### On separate machines

Each run had six virtual machines of 4 cores (AMD EPYC) with 3 compute threads, and another for the commands and the recorder. The MTU was 1,500 bytes. The model
was seven regions of 30,000 neurons and the witness, with a burst every 3 s. Each run met these faults, in this order:

1. One node came back with an old disk, and, once `verify` passed, the leader with an empty one.
2. A member of the input log was paused for 5 s, and a node was slowed tenfold for 6 s. At d195861 another was then paused for 620 ms.
3. The nodes were split in halves, then one could not send, and then one could not receive, for 4 s each. One machine lost power.
4. For 8 or 10 s, the time of day was an hour ahead on three nodes, a day behind on two, and ten minutes behind for the clients.
5. One disk was filled, and its machine lost power and restarted before room was made. Then all six were filled, for 6 or 8 s.
6. All six lost power. Then again, with the command killed.
7. Once `verify` passed, a member of the input log was destroyed.

| | 0818d67, two copies | **d195861, two copies** | **d195861, one copy** |
|---|---|---|---|
| median round trip | 1.2 ms | 1.3 ms | 1.0 ms |
| ticks | 342,760 | 332,040 | 330,568 |
| spikes | 468 million | 454 million | 452 million |
| answers: accepted, late, refused | 625,228; 65,270; 32,513 | 601,537; 68,186; 32,352 | 598,879; 67,293; 32,550 |
| **checks passed** | **15 of 15, and `verify`** | **15 of 15, and `verify`** | **15 of 15, and `verify`** |
| samples 3 ms overdue that were accepted, without a `resume` in between | 0 of 6,863 | 0 of 6,703 | 0 of 6,783 |
| late ticks; the latest | 9%; 8.0 s | 12%; 6.0 s | 19%; 9.3 s |
| readers waited over 2 s at | six full disks (8.1 s), the blackouts (3.2, 2.5 s) | six full disks (6.2 s), the blackouts (2.5, 3.6 s) | the halves (4.1 s), six full disks (8.3 s), the blackouts (2.7, 2.6 s) |
| verdicts of "too slow" | one, on the slowed node: it computes later | one, on the slowed node: it computes later | one, on the slowed node: the others wait for it |

- No node's kernel counted a fragmented packet, up to the last blackout.
- The stepped clocks left no line in `run.log`, and the sensors saw a new clock only at each `resume`.
- The runs went on by themselves once the disks had room. At d195861, 11 of the 12 nodes had failed a write. In the first run only three of six did, and the node that
  restarted on a full disk found room, so the later runs kept their disks topped up.
- With one copy, the node that restarted on a full disk was noted as back, and as failed again 64 ticks later.

Not tried on separate machines: regions of full size, a large MTU or lossy links at these commits, slow disks, more than six nodes and so relays, and a step in the
monotonic clock. Not tried anywhere: the new tests under a sanitizer, and a substitute whose build takes seconds.

## After the last fix

A fourth checker that wrote none of the system repeated the check at **af6656d**, the only change to `src/` since d195861. It found no fault.

- **By reading:** the change only lets a copy ask for blocks, so what is pruned, and when, is as before. A full tail grows only while a chunk of it is unconfirmed,
  and never past its source's end. A confirmed tail that cannot be archived still stops, and one that differs from its source takes no blocks.
- **On one machine:** `tests/faults` passed 78 of 78. `myelin_sim` passed seed 91019376, and 3,000 fresh seeds from 774100001. The unit test of 5b58caa passes.
- **On separate machines:** one run with two copies of the whole brain at 2,000 neurons and the witness, on four virtual machines of 4 cores (AMD EPYC), and another for the
  commands and the recorder. The MTU was 60,000 bytes, and the median round trip 2.0 ms. In order: one machine lost power; the nodes were split in halves for 4 s; one came back
  with a disk 30 s old; one disk was full for 9 s; all four lost power; the leader was destroyed. `verify` passed before each loss of a machine's data.
  **15 of 15 checks passed, and `verify`**, over 120,000 ticks and 105 million spikes. Of 2,401 samples that were 3 ms overdue, without a `resume` in between, none was accepted.
  39% of the ticks were late, the latest by 5.0 s, and ticks were still late on the three machines that were left: this run shows a whole record, and not real time.

Not tried: a restart with a tail of over 32,768 ticks on real processes (no fault here was aimed at it), one copy on separate machines, and `--mode failover`.

## A cluster's life

A model that wrote none of it checked the work on stored runs, edits of the cluster and readers, from 7d24c50 on. It mended what it found, so its mends
need a check of their own. All of it ran on one machine, at a load of 40 to 110 on 32 cores.

### Changed tests

| change | as strict? |
|---|---|
| The recording client calls `send_unchecked` | Yes: that is the old `send`, so malformed samples still reach the nodes |
| `RecordFile`: formats 1 and 2 are read | Stricter: 0 is refused as well as the next |
| The simulated operator does not count a copy that lacks its lists | Yes: `status` does not either, and the audit of the disks is unchanged |
| `random_faults_test.cpp` has two larger sizes | An addition, but it changes what each seed draws. The old sizes pass too |
| An interrupted `gather` loses two holders of four nodes, not two members of three | Yes: it still has to wait, and must leave nothing |
| The clients' harness adds a second witness | Yes: `witnesses_test.cpp` has the cases with one |
| `ANodeThatMissedTheEndKeepsNoRunOut` waits for 1 s | Yes: the real command waits for 2 s there |
| A run whose members are all silent was no longer read | No. Its ticks are read again, with `--to`. Calling the record whole is rightly refused |
| Seven PyNN tests moved to other files | Their syntax trees are equal |

### What was tried

32 scripts drove real processes, with the promises taken from `promises.md`, `operations.md` and `stored-runs.md`.

| promise | tried with |
|---|---|
| Every run regains two copies | each disk wiped in turn: beside a live run, under a halted one, with 40 runs, and with 1,024 modules. Machines that die and stay listed; every file damaged or cut; a data folder removed under its node; an old backup; a paused node |
| The release's runs last | finished, halted, displaced and local ones, then wiped disks, edits, `resume`, `replay`, `gather` and `delete` |
| Machines can change | six shrunk to three; all renamed; data folders swapped; a member retired from a halted run; a rolling edit under the rover; a new key |
| The whole record or a failure | ten commands with only a stale node up; two copies of a run's folder; the copy of a deleted run's |
| `stop` ends a run, and a halted one keeps its cluster | crashes around the first tick; one member left; a lost folder; both holders down for five minutes; two `run` commands at once |
| A deletion lasts | a node that was down returns after every other disk was wiped |

### Findings

| | finding | outcome |
|---|---|---|
| 11 | An `Open` that only claimed a newer generation made every node leave the live run | the setup is checked first |
| 12 | With both holders' module logs damaged in different places, `resume` failed a run with 1,304 saved ticks lost, each of which one disk still had: a restarted node dropped all beyond the damage | those blocks stay until the tail reaches them |
| 13 | `verify` read 0 KB from the disk for a run that was cached | it and the patrol evict each file first: 4,932 KB |
| 14 | After five minutes without a module's holders, the command stopped a run that should wait | it leaves the run waiting |
| 15 | A `stop` that one member had stored was forgotten when the other two came back | nodes pass it on to the leader |
| 16 | Of two runs started at once, the second took the first one's nodes in 4 of 5 tries. That command waited for 25 s and blamed the input log, or for over a minute | a node stays with the command that opened it. In 5 tries, one or both were refused within 3 s |
| 17 | A refused run left its setup on a node, and a halted run's holders store no digests. `cluster runs` showed either as short of copies for good | the first is withdrawn, and the second left to `verify` |
| 18 | A typo in a model aborted the program, in an assertion of the TOML parser | compiled without, and without the assumptions that replace them |
| 19 | A fault test found a node running after it had killed all. A dying process has no environment to be found by, but still has its lock | the harness was wrong, and now waits for each |

For finding 12 the simplest mend was to read on past the damage. But a power cut can leave a gap in the last write, and a checkpoint beyond it would then
displace the tail that counted as a copy. So a later chain counts only if the chunk before it is on the disk.

That mend is incomplete for a run that no node has open. A holder outside the input log knows only the last digest, so it cannot vouch for the blocks before
its damage, and the background repair does not copy them. Readers then fail, nothing is cut, and `resume` mends both logs.

A wrong guess, which the message of edce64e still gives: that two members which had merely restarted counted as having lost their logs. The earlier
program waited for them too. Only a member that takes over 20 s to read its disk would have, and that was not tried.

`myelin_sim --many-runs` now also edits the cluster, and halts, stops and resumes runs on other machines. None of 420 seeds failed, nor any of 400 usual ones.

## The tick path, parts, moves, lock-step and forks

A model that wrote none of it checked 166b599, and again **b930979**, which has its one mend. All ran on one machine, at a load of 70 to 120 on 32 cores.
No history broke a promise.

| changed test, since 7d24c50 | as strict? |
|---|---|
| The audit heeds an answer's limit, and a block's reach; the oracle computes whole modules and slices them | Stricter |
| Timed seeds cut only through delays of 2 ms or more | The test was wrong: no system keeps a loop of 1 ms in time over 0.7 ms. Other seeds still cut anywhere |
| The mirror was checked with 10 ms links only | No. Tight links are back, where 7 pairs of 10 are used |
| The estimates of memory lost their tests with those of work | No. Two are back. The cost of thousands of tiny populations has none |
| A twin is let go within 60 ms, not 50 | No, and needlessly: 50 again |
| Feasibility's turning points, and the tolerated 4.0 ms | Yes: they moved by the documented tenth to spare |
| The failure detector's cases; a copy's first two ranks; packets, datagrams, the pool, the rogue, `end_all`, the simulated tick loop | Yes, for the new rules |
| A split tick may take 1.55 ms, not 1.5 | Looser by 3%, since parts are now charged for looking up spikes |

| promise | tried with | at 166b599 | at b930979 |
|---|---|---|---|
| All five; forks; earlier runs stay whole | the recorder, on five nodes of three threads, seven modules split, 2% loss. Six random kills, pauses, slowings or wiped disks, a fork of the live run, a blackout, and forks that lose a node while their parent is read | 4 runs | 1 |
| In lock-step the same robot gives the same record | a closed loop with interventions, through six faults, against a calm run that is not split | 4 | 4 |
| A step is saved when it ends | three blackouts, each with a wiped disk, and then a fork with a node down | 2 | 2 |
| An intervention or event acts if and only if it was accepted | about 2,000 of each around their deadlines, through six faults, against the spikes that follow by counting | 2 | 2 |
| A move changes no spike | as a module moves, its old home, its new one, the leader or every node is killed | 4 | |
| No data race | four such runs under ThreadSanitizer | no report | |
| Fresh seeds, of which none failed | | 1,500 from 883201250 | 300 from 883502850, and 100 of `failover` |

Between the two, with the mend, 600 seeds from 883302500 and 40 of `--many-runs` passed. Reading the pool, the tick loop and the runner showed no lost wake-up.
ce0bda2 then changed how threads wake. At **ef6da29**, which has it, five of these runs, 200 seeds from 883702900 and 100 of `failover` passed, without a sanitizer.
Not tried: separate machines, full sizes, and a move for a long round trip.

**Finding 20, from seed 2782: the system and the audit were both wrong.** One member had compacted its log, and two had not. The reader of a local run's disks saw only the
compacted one, so damage to that member's chunk would have hidden entries that two disks had. And the audit counted every disk, even an empty one, as
holding the joint log's entries, so it never checked that those had two copies. Both now go by each disk's own log. Trusting that log only up to its own
commit mark was not enough: the seed then failed at entry 4,090, since the mark is stored late. A log of the newest ballot is trusted whole.

## Forks, repair, late runs, receipts and slices

A model that wrote none of it checked 914e950, and again b8933c9 and **fc878dc**, on one machine at a load of 20 to 70 on 32 cores. No history had a wrong answer or lost saved data.
Later commits were not checked.

| promise | tried with | at |
|---|---|---|
| Slices, receipts, early forks and forks of forks | two modules of 53,000 to 81,000 neurons with sensors of each kind, interventions and probes, some in parts, on four nodes of 2 to 4 threads, with loss and delay. Kills and pauses in the run, its fork and that one's fork, paced or in lock-step. Receipts, streams and event spikes were held against the log, and the record against a replay on one thread; from b8933c9 on, the first run's by c06a77d | 28 such lines, 8 of them at fc878dc |
| No race | such lines with a random sleep before most statements of the tick path | 11 after finding 21's mend |
| | ThreadSanitizer: four such runs, `test_realtime`, `test_platform` and `Stages` | no report, up to b8933c9 |
| `verify`'s go-ahead | a run, an early fork and its fork on five nodes. Five times: files flipped, cut or removed, or a disk wiped or moved; `verify`; a machine lost; then read, fork and resume | 14 seeds, up to b8933c9 |
| A run that is minutes late | 170 s at a tenth of real time, with a camera and the leader killed five times: 154 s behind, all 212,502 punctual samples accepted, 1,690 others marked, nodes at most 300 MB | 914e950 |
| Earlier formats | five runs of 01a7080 and c06a77d, two in parts, interrupted or killed: verified, resumed, replayed and forked | 914e950, b8933c9 |
| All of `tests/faults` | 80 of 80 | 914e950 |
| The simulation, in every mode | about 4,300 fresh seeds, of which three failed | findings 22 to 24 |

A first late run had 1% of its samples late. It did not time its own sends. With Python's garbage collector off, none was.

| | finding | outcome |
|---|---|---|
| 21 | After a whole tick, a thread still settling the task before could close that tick again, between two releases. Found by reading. All accesses are atomic, so ThreadSanitizer is silent, and the simulation cannot stop between them. Two aimed sleeps ended nodes within a second | 06284f8 swaps the releases |
| 22 | A damaged `kept.log` stayed on a resumed run's member, so each restart made it a copy again, and nobody could vouch for it after another machine's loss (seed 842104323 at b8933c9) | It is dropped once the member has rewritten its own file. A unit test holds that; the seed no longer takes that path |
| 23 | `--forks --seed 953100604` at fc878dc: a member of a fork 24 ms old returns with a damaged `current` on a full disk, and never takes part again, so there is no leader | `send_setup` answered nobody until the log had a clock, which needed that member, and the command opens a node only once. Now a fork's node answers, unless it is a founder whose command is still there. Going by the command alone failed the seed: it had opened the restarted nodes. A life-cycle test holds both cases |
| 24 | `--seed 953103000` at fc878dc: with 20 parts on the two machines left, five copies still trail after 9 s. Saving goes on | Overload, not starvation. Each machine must step 20 parts of 0.4 ms a tick on 8 threads: exactly 100%, before 0.02 ms for each task. So no order of tasks lets a trailing copy gain. Both ran flat out, at 18,100 of the 20,000 steps a second. The judge is unchanged, so such a draw still fails |
| 25 | A stored run decoded a disk's whole log for each compacted entry asked for. Six `late` seeds had not ended after 14 minutes | 3.5 minutes |
| 26 | `--mode drift --seed 9600035`: a tick 12 ms late. A sender's copy moved away from its receiver's node. Suppliers were chosen on the new placement while that copy still ran, and again only 20 ms later | They are chosen again when a copy stops. `RunnerTest` holds that |

A node that an invariant ends is started again, and the record stays right. So a check of records alone misses a fault like 21: look at the nodes' logs too.

| changed test | as strict? |
|---|---|
| Pruning in `late` may be 8 chunks further behind | Justified: one module waits for no other, as in an unpaced run. Seed 0 keeps 17,920 of 157,632 ticks, against limits of 16,384 before and 49,152 now |
| A fork's logs are aged from what it inherited (ae20a6d) | Yes: they cannot be older than the fork |
| No audit of a fork's state before it saves a tick of its own | Wider than its reason. Now only modules with synapse lists are let off |
| The mirror with tight links: at least 2 pairs of 10 | No. It is exactly 10 again |
| A node's load within 1e-6, not 1e-9 | The costs are floats now. 1e-7 holds |
| `NamesAModuleTooHeavyForItsNode` is given its cost | Yes for the verdict, whose assertions are unchanged: costs are measured now |
| `splitting_test`: 5.3 cores for 5, 1.55 ms for 1.5, no rule for lesser peaks | Justified: parts are charged for look-ups, which a new case holds, and the rule was taken back |
| Batches, both copies' messages, 24 machines for 28, packets that are not shared | Yes: exact values for the new rules, and 28 is kept for a heavier load |
| Hedging, holding, `Effort`, `prepare`, a job's width, `--ordinary` | Gone with their code. `Stages` and `TickThreads` take over the same bits on any threads |
| The archive's copies are counted by host | Stricter |

## Stand-ins, bursts, wide windows and young forks

A model that wrote none of it checked **5e1bd25**, on one machine at a load of 20 to 40 on 32 cores. It found no wrong answer, no lost data and no hang. Timings were not judged.

| promise | tried with | runs |
|---|---|---|
| All five, with stand-ins | the recorder and the checker on five nodes, with one or two copies. In a burst a holder is paused for 180 to 670 ms. Then it, its twin or the stand-in is killed, often with its disk. `status` showed a stand-in in 29 of 30 pauses | 10 |
| What a stand-in saved is saved | a blackout while the holder is still paused, and readers have gone on for 350 to 540 ticks. Then `verify --rebuild`, the twin's disk removed, and `resume` | 6 |
| A burst changes no spike | eight modules on four nodes of one thread fall hundreds of ticks behind. A node is killed in the burst, twice with its disk. The digest is that of a calm run. No output shows whether a copy followed | 4 |
| Slices and parts give the same bits | `mammal`, `cerebellar` and `sleep` at a scale of 0.15 for 400 ticks, whole on four threads and with `--split 2` on three, against c06a77d on one | 6 |
| Lock-step outlives its leader | the last check's lines of a run and two forks, with the leader killed in each, and paused in the first. Two paced lines lost any node | 3 and 2 lines |
| A fork outlives a machine from its start | a member or the leader is killed and wiped before the fork has saved a tick of its own, six times while it prepares | 9 |
| Earlier faults stay mended | the 26 shared cases | 1 each |
| The simulation | 260 usual seeds from 771200950, 140 of `failover`, 60 of `drift` and 140 of `--forks` | none failed |

Not tried: separate machines, full sizes, sanitizers, and the whole of `tests/faults`.

| changed test | as strict? |
|---|---|
| `WaitsAtTheSavedMarkWithOneRequest` | Yes, for the new rule: one request for 90 ms, exactly one to the other holder, and then none for 10 s |
| `DoesNotCrowdTheBestNodesForTightLoops`: a slower network, then 22 and 24 nodes for 24 and 28 | Yes: exact values for the documented three quarters. With nine tenths it fails, at 18 and 20 |
| `ManyTightLoopsAreSlowerThanOne` | The margin of 0.07 stands, now beyond each pace's own loop. Nothing bounds the tightest of the eight loops any more |
| A split tick takes 1.5 to 1.6 ms, not 1 to 1.55 | Narrower, but its upper bound rose by 3% for the second time. It follows the dearer hop |
| The rare burst in `splitting_test` has 1% of the ticks | Yes: its assertions are unchanged |
| The list of promises may name tests from other folders | Yes: it must still name every check and fault test, and any other `test_` name must exist |
| Failover's gap in saving, 300 ms for 2 s and now for readers too; the wire's fuzzer | Stricter |

## Learning, reserves and pairs

Another model that wrote none of the system checked the changes since 845741c, with clients and scripts of its own, at a load of 20 to 130 on 32 cores.
It found no wrong answer, no lost data and no hang. Timings were not judged.

In 66 runs on a loopback cluster, a sensor, an actuator client and a reader wrote down what they sent and got. Nodes were killed, paused, slowed, or restarted with old, empty or damaged disks,
alone, as both holders, or all at once. Six runs ended at the first finding below. Each other record was held against its replay, its gathered copy and the input log, and each module was rebuilt from each holder's disk.

| promise | tried with |
|---|---|
| Nothing learnt is lost | all four rules in one module with 16 or 20 pages, whole or in parts; one or two copies; paced, unpaced or in lock-step. The weights equal those of the replay, a gathered copy and two forks |
| Either disk is enough | 6 crashes of everything with dozens of pages, most in mid-sweep. A resume from each disk alone, or with damaged or swapped pages, gives a calm run's weights |
| A reserve that is called is a whole copy | a module of 30,000 neurons. `export events` shows its reserve standing in and becoming the substitute. Then its twin or everything is killed |
| A pair saves only equal digests on two machines | mirrors on 12 to 16 nodes, and 400 seeds of `diverge`. By reading: a relay pairs only blocks that both have reported with equal digests, and the leader checks machines, holders and processes again |
| Weights follow the equations | 49 random models against a NumPy reference that steps every synapse in every tick. All but one are within 5 × 10⁻⁴ `w_max`. Under `dopamine`, cells at 200 to 300 Hz were 1.7 × 10⁻³ off; the cause was not traced |
| Static models keep their bits | six models, whole and in parts, against 01a7080 and c06a77d |
| Earlier runs go on | a finished and a crashed run each of those two and of 845741c: read, verified, forked, resumed and replayed |
| The simulation | 3,890 fresh seeds, in every mode. None failed |

| finding | outcome |
|---|---|
| A snapshot's damaged page failed `verify` for as long as its run was live, since only the snapshot's own file was dropped. Six runs met it | c511084 drops the page too, and it is copied again after the run. Until then that snapshot has one whole copy |
| One node ended with status 0 while it was being paused and woken | Only a signal ends a node that way, and the sender was not found. The run lost nothing, and 2,669 more pauses did not repeat it |

| changed test | as strict? |
|---|---|
| `splitting_test`: five cases have lighter modules or longer delays, and one bound follows the parts' cost | They follow dearer prices. Two are weaker: the faster network that cures a tight loop now takes no time at all, and the steady module has at least as many parts as alone, not exactly 4 |
| The late run in `growth_test` has 16,000 ticks, not 6,000 | Yes: the limits stand, and its entries are packed now |
| `NarrowWeights`: small changes are now tested with 26 bits | Stricter for those. No test holds 16-bit weights to keeping changes under their unit |
| `rebalancer_test` expects another spare | Yes: still exact |

Not tried: separate machines, full sizes, full disks, partitions on real sockets, sanitizers, and `tests/faults`.
Every script was repeated at 5d4b688, with 7 cluster runs and 680 seeds. After the last change, 8d5e462, 3 more runs and 130 seeds passed.

## Three testers of 73da02f0

Each was a model that had written none of it, with about 30 minutes on three cores.

| part | held | found |
|---|---|---|
| moves, relays and hedges | 13 paced runs with faults and 100 moves by the controller, and 39 in lock-step, equalled their replays | after a reset, a held rate acted a tick early on several threads |
| resets, edited forks and kernels | 8 models against Brian2, 24 against closed forms, 19 on several instruction sets and thread counts, and 16 stored runs of 0.3.0 | eight things that edited forks or resets forgot |
| lost pairs and `--keep` | 12 storms that lost both holders; no wrong spike, and no lost sample | two endless recomputings, a reserve that was not called, a fork that filled the disk, and a backup that passed for sound |

All are mended or refused, but the backup and the weights that `reset(keep=None)` gives after a rule was edited, which are in the known issues. No tester has seen the mends.
None confirmed that hedges fired or that frames went through relays. Not tried: unsynced writes lost on spare disks, cut links during a move or a refill, and both keepers down while both guests have only head starts.

## Testers of cameras, turns, volleys, convolutions and shared forks

Three testers, all models, had half an hour each.

| part | what held | finds |
|---|---|---|
| large samples, turns, reserves | eight runs with 136 faults, and about 115,000 accepted samples. Receipts, the log, the record and the replay agreed | a run crawls beside a dead member; a camera outgrows its module's reserve; `stop` after a full disk passes the memory limit. All are known issues |
| volleys, scattered groups, convolutions, fine steps | over 2,000 drawn models against SciPy or their compact equivalents, and 32 runs of 0.3.0 | a fork that edits a rule dropped spikes that were under way; a slice of a strided group was refused |
| shared chunks, backups, old files | 41 forks, 32 backups and 14 files that lack a member | a gathered copy's fork linked the chunks of its original's other history, and `verify` passed |

- **The crawl:** three nodes, one killed, and a sensor of 100,000 channels. Stop the other two for 2 s, and then for 30 ms in each 100. Each gap seems to open a new hearing of 2 s for the same dead member, in `hold_hearing`. A member that has sat one out need not be awaited until it is heard again.
- **The reserve:** `outgrows_trickle` sends it nothing once blocks with samples pass 8 KiB a tick.

Leads that nobody tried: cut links under cameras; a reserve that restarts; a slow twin for a long time; samples of several megabytes; a reserve that trails by 256 ticks while tight memory keeps only 64; rolling restarts of a live run with edited files.
A local fork of a parent that has no good copy of a chunk exits 0, and a `teacher` onto 16,000 targets took over 100 s for 400 ticks. One build of the controller kept a module log for 16,544 ticks in weather seed 2004.
