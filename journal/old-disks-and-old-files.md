# Old disks and old files

Six losses and wrong answers were open after the fixes of 0.4.0, and one case had failed once without a trace. Most had one cause: something old passed for something new, and nothing on the disks told them apart.
All figures are from a machine with 32 cores at a load of 30 to 130.

## An emptied member that never caught up

`emptied_node_gives_up_an_added_member` had once waited 90 s for `verify`. Its first half passed 20 of 20 times. By reading, it needed the added member to lead: the emptied node knew that one neither from its file nor from its disk.
One of four further runs failed, and `status` showed just that. It passes if the other member leads even for a moment, so only the simulation fails each time. No data was lost, and `verify` was right. The runs that passed were unsound too, since two of the three members could not talk.

| Option | Verdict |
|---|---|
| Meet every node of the run's setup | It would undo each retirement, since a setup keeps its former nodes |
| Take all additions from any member | A member that missed a retirement would spread it |
| Take the added nodes that another member is connected to | Chosen. It costs two messages a second while a member is unknown |

## A backup that was resumed

A copy of a run has its id and generation. Only the last clocks were compared, which fails if the copy was resumed twice. A log now keeps its last 64 clocks with their entries, and two logs that differ there have parted.
The list is in the ledger and not in `Progress`, which goes into every bulletin.

The test of this used a local run, where a command looks at the disks before any node starts. On a cluster the nodes elect a leader first, and **the copy's log overwrote the other two**, whatever the commands would have said
(`tried_backup_takes_a_clusters_log_over`). So a member sends its clocks until it votes, and those that differ ignore each other. Voters send nothing more than before.

## An old file that retires a member

Beside a backup that is as old as the other log, the disks cannot show the loss. An earlier try made every founding ask for `--without`, and broke the replacement of machines. The mistake is earlier: `cluster up` took a missing name for the operator's word.
A member now refuses to retire another while their run has no leader, and the command names `--without`. That also explains the wait that a retirement was promised to end, and never did.

## An undo that a backup took back

The undone generation had the highest number. Ignoring it in the rule for readers would not do, since nodes, clients and the repair each follow the highest. So the next `resume` founds a higher one that overrules it, and all of them then do the right thing unchanged.
Until then the two are rivals, and readers refuse.

## Overdue ticks without sensors

The last saved tick's lateness is a true lower bound for the old clock. It is now a field of its own, which changes what is reported and nothing that is paced. A stop in a stall after a punctual tick still shows nothing.

## Two members that sleep together

The leader kept its clock, since nobody deposed it. For 3 s after waking it now catches up with any node that reports. Before: 5,725 ticks came over 1.5 s late and were no overruns. After: the case holds.

## An older offer in the log

It failed in 5 of 15 runs, by about one tick in 20,000. In the first two that I traced the shift was one tick, so I doubted the rule that sends a sample for a later tick on a slow network, which would vary. With 300 short connections the shift was 1 to 3 ticks, always for a connection's first offer.
The first round trip includes the handshake. It no longer counts for that rule, and 600 short connections then had no older offer. A robot on a slow network may have its samples refused until its second answer.

## Two zones beside a stalled disk

Nothing was changed. The case held in 12 of 12 runs, after 7 of 7 before, and has lost its mark.

## Slips in the simulation

`myelin_sim --commands` had old disks, but no old cluster files, former machines, read errors or crashes between writes. Seeds 51,000,000 and up add them, and end in a `delete` of a halted run.
Drawn at random, they caught none of three fixes that I took out, in 22 seeds: each loss needs four or five things in order. So three slips set those up, and draw only the details.

| Fix taken out | Seeds that fail |
|---|---|
| Nodes keep additions on their disks | 10 of 25 |
| `delete` needs a known end | 5 of 25 |
| Those two, and commands ask for the nodes that their file lacks, before the first two had their slips | 7 of 40 |

The sources of 0.3.0 were not tried, since the simulation no longer builds on them. So each of its flaws was put back by itself, and the gate's own 12 seeds were run:

| As in 0.3.0 | Seeds that fail | By |
|---|---|---|
| Nodes forget additions | 4 | `stop` drops saved ticks |
| Commands do without nodes that their file lacks | 3 | `stop` drops saved ticks, an entry changes, or the run cannot be read |
| `delete` needs no known end | at least 1 | it erases a run that has not ended |

Without the 3 s below, no seed had failed when that run was cut short, and `ReadErrorsThatPassCostTwoMembersNoLog` passed. `ALeaderThatIsAboutToResignHasNoLogSetAside` now fails without them.

**It found a loss at once,** in 2 of 118 seeds. Two followers restarted while none of their files could be read. The leader had not yet resigned, so each took its word that two other disks had the log, set its own aside, and wrote an empty one.
A node now does that only on a word that comes 3 s after it left the log, by when a leader without a second voter has resigned. Bringing the file back was not enough, since the empty log had taken its place.

Seeds 51,000,200 to 51,000,860 then ran at 55f4a297. One failed, 51,000,623, and lost nothing: a `resume` opened its connections again to dial a drained machine, which the simulation cannot follow. A session now keeps no address for a node that its command does without.

## A backup that was only started

A copy that is started elects a leader, so its ballot is higher, and it begins no clock. Restored beside two sound members it won, and they exited. Refusing a later ballot that lacks commits mended that.
The simulation then showed the mirror image: if the original has restarted more often, the copy's node follows it, keeps its own committed entries, and takes the original's after them. Its ledger broke on the next seal.

| Option | Verdict |
|---|---|
| A hash chained over all entries | No. Snapshots of earlier releases lack it, so two sound members could differ |
| The hash of the last entries, compared by whoever has them | Members could, but readers compare only what nodes say of their logs, and would not name the conflict |
| Every note as a clock | No. A long run's notes would push its clocks out of the list |
| The last 16 notes beside the clocks | Chosen. A leader notes each restart, and the snapshot has the notes already |

Clocks are now compared by which one is in force at an entry. So the one clock in a snapshot of 0.3.0 counts too.

## An old file at a restart

I first had every member of a halted run awaited, whatever the files said. That needs nothing on the disk, and is the rule as it should be. But five tests of 0.3.0 and 9 of 214 seeds replace a dead member of a halted run by editing the file and restarting, and expect it to go on.
Their steps are those of an old file. What differs is the file: an old one lists only nodes that came before the member, while an edit keeps a node as new as that member, or adds one. So a node stores the order in which it came to know the names.

Left: two members whose disks are both newer than the third's arrival cannot tell. And taking out the last added machine gives an old file again, so a halted run then needs `--without`. The simulation's operator gives that.
A file's date would not do, since a copy has a new one.

## A lost history under a surviving command

Checking the returning holder's chunks, as I had planned, leaks: a reader may ask first, and a holder that returns after the end is never compared. Readers cannot check a chunk, since its digest covers the state.
A founding covers all of them, and the earlier objection to it was that `run` could not found. It now hands over to a resume's supervisor, but only with sensors, and only once all members are back and another node has stayed away for 3 s.
Such an outage costs those 3 s and the founding's wait for that node, about 7 s in all, and the rover starts again. If a member dies during that founding, `run` fails where it would have waited.

## Read, and left as they are

- `awaits_twin` waits for nobody if a block has no time, as after a resume. It gives up after 96 ms anyway, and one computing copy may save, so no promise rests on it. The twin is compared later, and a difference fails the run.
- The mending of a newest checkpoint's pages, and the listing of a hung archive's parent, have no flaw that I found.

## Signatures, in place of the last 16 notes

The notes had a horizon: after 17 events in the real run, a stopped backup passed for sound. The 64 clocks had one too, which nobody had met: a backup that was resumed 100 times replaced the real log.

| Option | Verdict |
|---|---|
| Keep every note | No. Both copies can log the same notes at the same entries, as after a power cut at the backup's moment, and then differ in an entry that is no note |
| A hash chained over all entries | No. The longer log would need its value at any entry |
| Raft's term for every entry | Exact, but it changes the log's file, its catch-up and every copy of it, and grows with each election |
| A process signs its first proposal | Chosen. All of a copy's processes are new, so its first own entry is one that the run lacks |

The list grows by at most one for each resume and each start of a member, about 14 bytes. A run whose first leader stays has no signature, since a clock serves as one. It is in every status of a member, so 10,000 resumes would make those 140 kB.

**Backups that 0.3.0 resumed.** Its chunks do have every clock, but reading them takes as long as the whole log, at each start and each status. The rule instead asks who is alone: a member whose knowledge begins at an old snapshot, past the end of both others and under another clock.
A resume takes all three members, so either it is from a copy or two disks are old, and refusing is right in both. Readers had a narrower form of this, and elections had none, so on a cluster the copy's log won.
Left: beside a member that is given up there are only two logs, and nothing tells that from one old disk.

## No file gives a member up

The order of arrivals is gone, and the rule is as it should have been: a member of a run without a leader is awaited until `--without` or a recorded retirement. That was not done before since tests of 0.3.0 replace such a member by editing the file.
Four of them, and 6 of the gate's 226 seeds of commands, now take the step that the changelog names. Two further holes closed with it: a node forgot whom it missed once a command had taken it out of the run, and it missed nobody until it had read its log.

The mend of the second first went too far. Any node with an unfinished log then had its missing member awaited, also a spare with an empty one, and that held up the resume of a run that had ended. The simulation of many runs showed it.
Going by the node's current run was not enough, since a node that has moved keeps that. So the founding decides: a later log that has ended, or has gone on without that member, releases it.

With each fix taken out, its test in `life_cycle_test.cpp` fails, for all three seeds. The one with 100 resumes fails for two.

## The main job

`test_a_labs_life.py` runs `lab` with 1,000 neurons a region and the rover, on six shared nodes in three zones. It replaces all six by drains and wipes, cuts the power, and gives `resume` and `stop` from the first copy of the folder.
With the first cluster file both refuse, since none of its machines is left. With one from halfway they succeed. In one run, all 24,959 ticks that followers had got and all 2,171 receipts were in the record, and its replay had the same digest.

## Next

1. Sweep on from seed 51,000,861.
2. A short input log (`core/short_input_log_*`) and a start that is cut off (`views/cut_off_command_*`) are still tested only by scripts that race.
