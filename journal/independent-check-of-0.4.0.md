# The independent check of 0.4.0

The tester is a model that wrote none of Myelin. It worked on one machine, which other work kept at a load of 60 to 270 on 32 cores, so timings were not judged.
Most histories are of **2c7e7884**. Twelve are of 43a8b538, and nine of b94578e2. [Another tester repeated it](#after-the-last-fixes) on 6b034cce.

## What is newly promised

| | |
|---|---|
| moves and the third disk | Any two of keepers, guests and reserve save a tick, and no step of a move leaves it fewer |
| lost pairs, full disks | The run goes on from the reserve, and the nodes recompute the past. A full disk's past is not copied |
| turns, relays, sides | They change no spike |
| large samples | They have the promises of small ones, as far as the members have room |
| `--keep`, the archive | Dropped ticks are recomputed to the same bits. An archive counts as one copy or two, and holds up no tick while it is away |
| resets | They act everywhere at one tick or nowhere, and cancel what is under way |
| forks | They share chunks and outlive their parent. With an edited model, what no edit reaches keeps its bits |
| drains | A drained node holds nothing that a run needs |

## What was recorded

Each node had a network namespace. In the first row it also had an ext4 disk of its own, which a power cut shut down without its unsynced writes.
The runs took plain storage, `--keep` and both kinds of archive in turn, with or without random moves, zones, relays and lost packets.

| histories | what happened | checked |
|---|---|---|
| 45 runs with a robot, 12 of them in lock-step | 463 faults: kills, pauses, cuts, power cuts, and empty, old, full or damaged disks; lost zones and pairs, drains, an absent archive, and seats that moved. Often one node was held back, all lost their power, and another its disk | 441,000 accepted inputs against the log, with two senders for some frames of 20,000 or 600,000 channels. 116 million spikes predicted by counting, through 2,942 resets. 2.4 million ticks and 1.9 million actuator values that were read live, and 105 reads of halted runs. Each run against its replay, gathered copy and fork. Until a pair was lost, no module was recomputed |
| 14 unpaced runs, of 39 million ticks | 87 faults, with forks and gathers between | a follower and 82 digests against a calm run |
| 40 lineages, of 275 runs | forks, edits, replays, gathers and extensions; deleted parents; one or all copies of files lost | 4,674 exports against plain local twins |
| 3 dense runs on ten nodes | 38 faults, with relays or sides switched on and off | all spikes against a calm replay |

All of these held. So did forks of each earlier format's stored run, with `--keep` and with an archive.

## Findings

The faults found nothing. Asking what the code trusts found all four.

| trusted | what went wrong | mend |
|---|---|---|
| that the working folder stays | `--archive ../lab` lost its archive when that folder was renamed | 05d2e79f |
| that a run's folder knows its history | A fork through a folder that had missed a resume linked the archived chunks of ticks that were given up, and `verify` passed | b4f524fe links by digest |
| that a state holds all input | A fork with a new rule lost the last step's spikes onto cells of equations, which keep arrivals outside their state | cdc43096 adds them to the receptors' variables |
| that the last edit lists every new rule | With another edit between two of a rule, all at one tick, those spikes arrived twice | cdc43096 refuses it |

The last two were holes in 3a4bb4b4. Forks that swap a rule for one that changes no weight showed them.

The check itself was wrong three times. It took a message for a recomputing, its robot in lock-step reconnected where the manual says to step again, and it gave a local run a model with pins.

## After the last fixes

Another model that wrote none of Myelin repeated the check on **6b034cce**, at a load of 45 to 90. All 18 scripts held:

- 6 runs with a robot, one of them in lock-step: 61 faults, 69,259 accepted inputs, 13.8 million predicted spikes and 13 reads of halted runs
- 2 unpaced runs, 1 dense run and 4 lineages
- the scripts of the four findings, and 30 random models whose forks swap a rule. So did 30 more such models afterwards

It then read the fixes made after b94578e2, and tried three of them on real processes. It found no loss, wrong answer or hang.

| fix | tried | outcome |
|---|---|---|
| cdc43096, a change of rule | 320 forks of 80 models, in chains of four, with plain forks and other edits between. Their own cells count spikes, and some fire, are refractory or have two receptors on one variable | All counts equalled the parent's exactly, and cells with feedback were within 0.001. 64 forks were refused at the edit's tick, and made a tick later. Before the fix, 6 of the first 15 models differed |
| 3433fa9d, owed receipts | 310 runs in lock-step, whose nodes were paused 1,280 times for 12 to 150 ms. In 105 a second robot sent rival samples and interventions | 8,688 steps and 23,509 receipts agreed with the log, 9 sends got `RunError`, and no lone robot's step raised. 100 lone runs passed before the fix too, so this does **not** show that an owed receipt was ever given |
| 6b034cce, staying for a recomputing | A run ended while the nodes recomputed a lost pair's million ticks. Then came nothing, `stop`, a restart of all nodes, an interrupt, another run, or the death of two members or all nodes | The command ended within 21 s. In the first three it gave status 0 and the right digest. In the others it gave status 1, and said that the record was not whole |

In a first try, the members died after the last save but before the command had seen the end, to judge by its progress line. It then waited for them, as in any outage, and the script gave up after 70 s.
While the command stays with a finished run, its progress line wrongly begins with "building the modules".

Both changed tests are as strict as before. `test_edited_rules.py` keeps its cases and tolerance, and adds two kinds of cell and a second parent. 7 of its 11 tests fail without the fix.
`slow_clock.cpp` changes no limit or assertion, and only puts one more kind of wait on the slowed clock. That was judged by reading.

## Not tried

- Separate machines, full sizes, hung disks, memory limits, stepped clocks, the loss of one of two zones, and `reclaim`.
- Nothing showed directly that frames went through relays, or that both keepers were down while both guests had only head starts.
- Once, beside a full disk and an emptied one, the command said that no node had a module's past, and then that it was found. The full node had it, and no node recomputed anything.
- `gather` through a stale folder looks for snapshots in the archive's earlier subfolders, so it may leave some out.
- The archive knows a local run's folder by its inode number alone. Deleting a copy that has the same number, as in a file system's snapshot, should remove the archive.
- With `--keep`, a snapshot of dropped ticks is used without a digest if nothing is computed from it.
