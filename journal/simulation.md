# Simulating the whole cluster

## The problem

The promises have to hold when a fault strikes at any moment, and the moments that matter are a few
milliseconds wide: between two records of one write, or between a member's death and anyone noticing. Tests on
real processes seldom hit such a moment, and cannot repeat one.

The simulation was written against the headers alone, before the node's code was read, so its checks come from
the promises and not from the implementation.

## Choices

None of the alternatives was built, so they have no numbers.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| What is right? | An oracle that steps the engines in lock step from the final input log | A fault-free run of the same nodes | A bug in delivery would be in both runs. |
| How to see inside? | `--wrap` on `Engine::build` and `ReplicatedLog::open`, and a decorator around `Host` | Hooks in the product, or patches to a copy of the tree | Hooks ship; patches rot. The wrapper also sees the intake of ticks that are never saved. |
| How to crash inside a disk job? | Run the job at one instant, on a disk that throws after so many changes | A thread or coroutine for each lane; an undo log | It needs neither, and a real crash also ends between two calls or within one. |
| When may a second disk be lost? | Once the run itself reports two copies, which an audit of the disks then checks | After a fixed time | A false report is then a failure. |
| Which faults? | Each seed leaves out a random share of the kinds | All kinds in every seed | Frequent restarts hide what takes a quiet second to develop. |

A seed costs about 0.3 core-seconds for 2,500 ticks. The profile is flat: a quarter is `malloc` and `free`, and
MessagePack and the simulation's own queue are under a tenth each.

## What it found

The first 600 seeds had 83 failures, and none was a wrong spike. In no seed did a reader get a tick that
differed from the oracle's. The rates are those of the day's changing fault mix, so they are rough.

| Bug | Harm | Seen in |
|---|---|---|
| A checkpoint was written before the blocks that lead up to it. After a torn write at a chunk's start it passed for a newer tail, and the older one was dropped. | saved ticks gone from that disk, and from both after a power loss everywhere | 1 of 1,200; it had survived about 25,000 |
| A third holder was let go while the new one was up to 128 ticks behind. The other holder had died, and was not yet missed. | saved ticks on no holder's disk | 1 of 2,500 |
| A restarted member took samples for on time until it knew the run to be running, and sealed them so when it led. | a sample accepted 11 ms late | 1 of 2,000 |
| A vouching `Resume` was repeated for the rest of a run that had kept its clock. | a later old disk could have voted | by reading, while modelling the operator |
| A member that stays was lost during a change of members. | the log never had a leader again | 3 of 14,000 |
| A new holder of an unpaced run was sent only the newest checkpoint, could not prune, and ran out of room. | saving stopped for good | 2 of 2,500 |
| A bulletin answered a report from before the machine's reboot, with a time from the old clock. | the run stood still | 1 of 700 |
| A repair turned the placement into a mirror, so both sides waited calmly for copies that were catching up. | ticks 58 ms late | 4 of about 450 failovers |
| Nothing was repaired once the run had finished. | one copy for good | 1 of 8 |
| A member that had picked up the clock ignored the operator's vouch. | `resume` hung | 4 of 700 |
| A founder restarted before its first write, or got the setup from a peer. | the run never started | 2 of 1,500 |
| A reader took members that were behind for members without a copy. | a false error | 1 of 600 |
| An ex-holder kept its write error, and its old segments. | a node stayed out of use; disk not freed | 3 of 8,500 |

## What failed

- **Waiting for luck.** The worst bug needs a torn write at one tick in 4,096. It turned up by chance, in a run
  aimed at something else. Crashes are now armed when an engine saves its state, and then it showed in 2 of 1,200
  seeds. Aiming a loss at a change of members took that bug from 1 seed in 5,000 to 1 in 25 of the aimed ones.
- **The first fix for the change of members** let the one remaining voter lead alone. It livelocked with the
  newcomer's campaigns, then failed whenever the lost member had committed anything. Vouching for a newcomer
  that has never voted needs no special election. The first is in `git log -S carries_epoch_alone`.
- **A fix made a bug.** Handing out the setup only once the log has begun left a wiped node asking the same
  uninformed peer for ever, in step with that peer's reports.
- **Wrong guesses in the checks.** The leader's report of two copies can rest on what a node said before it lost
  its disk, so the audit waits until every present process has been answered. An unpaced module may write
  32,768 ticks past the saved mark, as may a paced one after a step of the clock, so its log lives that much
  longer. After such a step a client may also time out, or send too far ahead.
- **Two cases are outside the fault model**, because they look like two lost disks: a disk lost before all three
  members have a log, and faults on two members during the launch. The first is not drawn; the second is counted,
  and the launch repeated.

## The long run

Seeds 0 to 49,999 at commit 3a38882, on one busy machine: none failed. Roughly 70,000 more ran on earlier commits, and found
the bugs above.

| | in the 50,000 |
|---|---|
| ticks saved | 138,549,405 |
| power lost on every machine | 79,134 |
| crashes of both holders | 66,734 |
| crashes in the middle of a write | 17,987 |
| empty, old and damaged disks | 9,055, 8,967 and 9,198 |
| a first, second and third machine gone for good | 11,307, 1,141 and 86 |
| resumes without a member | 9,876 |
| every copy damaged; of those, the run stopped | 1,250; 751 |
| launches that failed and were repeated | 12 |

The rarer bugs above showed in one seed of thousands, so the 400 seeds of `ctest` would not reliably catch their
return. Run some tens of thousands after a change to the protocols.

## 100,000 seeds

Seeds 0 to 99,999 take two minutes on 320 cores, so they were run three times as fixes went in. The 50,000 clean seeds above had been
no proof: twice as many, on slightly later code, found four more faults.

| commit | failed | cause | fix |
|---|---|---|---|
| b596863 | 10 | A finished run could not be read from disks that lacked its last log entry, because only that entry had the digests. | The final progress carries them. |
| | | **A saved tail could be lost.** After damage, a node held a chain far ahead of the mark, gave it up and fetched an earlier one. Recovery then preferred the chain that reached furthest. | It prefers the one written last. |
| | | A leader counted the support of a member that could no longer be admitted. It never resigned, so nobody vouched. | Such a member does not count. |
| | | A member's disk failed, and another's was emptied before the replacement was admitted. | None: that is the window that `docs/internals/input-log.md` states. The seed's timing has since shifted. |
| bf46fa9 | 3 | Ticks were saved on the last report of a dead node and a substitute, and so had one living copy. | Silent nodes do not count. |
| cecc253 | 2 | below | |

Two seeds still failed, both on time and neither on a result:

- 7993: with stepped and drifting clocks, a sample was accepted 1.7 ms after its true deadline. A member can judge only by its own estimate of the clock.
- 43040: on three nodes, a leader ten times slower made a tick 113 ms late, against a limit of 10. It stayed leader and was never far enough behind to
  be replaced. A leader that hands over when its own commits are slow would probably cure it.

Both guesses were wrong or incomplete:

- 43040 had nothing to do with the log, whose entries came at their usual rate. A first suspicion of the slow node came to nothing, since its twin was not
  yet three ticks ahead, and for the next 400 ms only silence counted. Now each further 3 ms of slip earns another look, and that seed's worst tick was
  0.3 ms early.
- The fault that had been guessed at exists too, but ten times a turn of 10 µs could never show it. With turns of 1 to 5 ms (`sluggish`), 35 struck leaders
  made a tick up to 12.5 ms late. A leader now hands over when its own timers come late, and the worst of the same seeds is 2.8 ms. Timing its commits was
  not built: they are also slow when a follower's disk is, and a take-over then makes things worse.
- In 7993 the log had no leader for 750 ms, and nothing allowed for the drift of the members' clocks meanwhile. See [sample-deadlines.md](sample-deadlines.md).

## Review of the checks that their authors changed

Every change to a check, limit or fault in `git log tests/sim` was gone through again, separately from the work that made it.

| Change | As strict? | Now |
|---|---|---|
| Any error of a reader was excused once its clock had been stepped by a second (07a1e55) | No, and it hid a fault: a paused reader used up its patience in one round, and said that no node had a good copy | The reader is fixed, and the excuse is gone |
| Any launch without a leader after 10 s was repeated (07a1e55) | No: it would have hidden any hang at the start | Only if a founder refused the run, or two lack a log. The first case was not known until the tighter check met it, in 2 of 3,000 seeds |
| Old module logs could live 32,768 ticks longer if any clocks, even clients', had been stepped by a second (3e0605c) | No | Longer by the nodes' steps, in whole seconds |
| "More than 10 s ahead" was excused after steps of a second (3e0605c) | No | After steps of 9 s |
| Unsealed ticks were left out of the check that a lock-step run skips no sample (50d8c52) | No | The seal must also be within the sensor's delay of the saved mark |
| The same longer life for an unpaced run's logs (40e6b4c) | Yes: it is the documented limit, and runs of 13 more chunks came with it | |
| Segments with only a header do not count as old logs (07a1e55) | Yes. A limit of one failed in 2 of 3,000 seeds, on two or three files of 16 bytes | |
| No disk is lost before the run first has two copies (40e6b4c); the audit waits until every process has been answered (07a1e55) | Yes: both are the stated fault model | |
| More seeds and more accepted complaints for planted bugs (99477b6, be076dc) | Yes, since unplanted seeds must have no complaint at all. But needing up to 1,000 seeds shows that `ctest`'s 400 may miss a vote from an empty disk; Spin and a directed test cover it | |
| Eight compute threads in a failover (99477b6) | Yes: steps began to cost time in the same commit | |
| A loss aimed 750 ms after a member's, not 1,750 (3a38882) | Stricter: it now hits the change of members | |

`tests/faults` was committed once, so what its author changed before that cannot be seen. Its excuses were held against the promises instead.

| Excuse | Verdict |
|---|---|
| Any sample could be refused as too far ahead, too old, or behind a stalled log | Too wide. Each now needs a tick that is that far off, and a doctored history proves it. "The run ends before" stays: the history does not show where the end was at the time |
| Nothing required any sample to be accepted while clients could not reach the leader, and none was | Now required |
| A refused sample may get a late marker | Right: it never acts |
| A status without a leader may be behind | Right, and in the manual |
| Only samples 500 ms overdue must be refused | Loose, but a tighter mark would be a timing on real processes. The simulation holds it to 1 ms |

## On separate machines

The recorder and checker of `tests/faults` ran against 8 machines for 55 s of the 40-module burst model, at 79994be. In turn: a member's power
cut, a partition of two nodes, a member deaf to the rest, a node back with an empty disk, then every node frozen at once and its power cut with
unsynced writes dropped, the command killed, and `resume` with one machine gone. All 11 checks passed.

One fault was found outside the simulation, whose sensors are narrow. After a stall, a leader proposed a 4,096-channel sensor's whole backlog at once,
missed its heartbeats and was deposed, and so was the next: 433 take-overs and no progress. With at most 128 KB of samples under way there were 7.

## 100,000 seeds at d195861

Of 91000000 to 91099999, two failed. Both also fail at 137e284.

- 91019376: a restarted holder had a tail of over 32,768 ticks, and never caught up, so a module's last ticks kept one copy. A tail is archived and pruned only once a saved digest has confirmed it.
  The digests that it heard were past its end, so only a shipment could do that, and a full tail fetched none. Since af6656d it fetches while a whole chunk of it is unconfirmed.
  After that fix, 91010000 to 91024999 pass. The rest were not repeated.
- 91003236: a sample was accepted 1.16 ms after its deadline, where the check allows 1 ms. The first guess, two take-overs that each shifted the clock, was wrong.
  A member restarted, won the lead and had no clock. It took one from a report, and allowed for the report's way by the reporter's own round trip. The reporter had been the
  timekeeper, whose round trip was 0, so the clock went back by the whole way, 1.16 ms. That 0 also stayed the new leader's best round trip, so later readings did not correct it.
  Such a leader now measures a round trip of its own, and takes the latest time that it allows. The midpoint would be closer on average, but can still set the clock back.
  The seed runs differently now; the `RestartedLeader` tests stand for it, and the check is unchanged.
