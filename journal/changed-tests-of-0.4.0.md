# The changed tests of 0.4.0

A model which wrote none of the changes judged them, from 12b0619e to 84a81d03. It read the diffs, and ran scripts on others' builds, two cores of a machine at a load of 50 to 130.

## Existing tests

No seed was changed. Changes of timing or workload are all in this table.

| test | as strict? |
|---|---|
| `test_in_an_outage_the_saved_mark…` | **No.** It was changed to end a failure. `saved()` now raises where no node answers, which is documented, and the test expects that. But it has one round for ten, and compares the mark with its reader only after the link is back and the run has gone on, when that can hardly fail. A cut from only some nodes would keep the old check |
| `log_spread_test.cpp` | Yes, together with `Hold.NobodyApplies…`, which checks that nothing is applied while a member is awaited. The old test had saving go on after 1 s. The design now waits: the tests allow 0.4 s for a silent zone, 4 s for a member without a vote and 6.5 s for a stalled disk. That costs availability. No unit test joins the two halves; the cases of two zones do |
| `recording_client.cpp` | Its workload changed to end two failures: the inner loop stops once the run has ended, as the outer one did. Justified, since `ended()` asks no node and the check is unchanged |
| `samples.py`, `test_now_is_never_early…` | Stricter. The second at first passed a value that was always a tick early, and now does not |
| `chunks_test.cpp`, `list_store_test.cpp` | The failure comes 5 to 6 s later, so that a command can recompute. It is still asserted |
| `test_a_chunk_that_is_damaged_in_every_copy…`, `test_one_unreadable_input_log…` | Stricter: `resume` must succeed, where it had to refuse |
| `test_log_returns.py`, `test_lost_holders.py`, `replacements.cpp`, `operator.cpp` | The same outcome, after a step that the operator must now take: `--without`, `cluster up` or `drain --undo`. The simulation goes on if three undos fail |
| `wrapped.cpp` | Narrower: it waits for a command's background work, and leaves out the new renewing thread, so it meets no race of either |
| `test_interruptions.py` | Another exact value: `tick()` is 60, where the next new step begins, and not 20 |
| `test_senders.py` | Slightly looser: a step that returns is held to the ticks that it reports. The test had a race |
| `test_view.py` | Compares the address, since the URL's secret is new at each start |
| The PyNN, format and engine tests, and the other unit tests | Yes. They name the old default timestep, add cases or follow a signature. No pinned digest changed. `parts_test.cpp` takes another cell |

## tests/cases

194 scripts, and the functions of 20 rigs, were compared with their originals by their syntax trees. Three later scripts were compared only by their numbers and operators, and a fourth was only read. Verdicts keep their sense, and set-ups are the same, except:

| script | difference | on a build with the bug |
|---|---|---|
| `ros_busy_topics_starve…` | After a failure under load, it starts afresh if even a leg got few turns. Its pass mark is the original one | fails on 0.3.0 |
| `saved_is_behind_a_reader…` | Ends at the first `RunError` | fails 2 of 2 on 0.3.0 |
| `now_waits_for_a_stalled_run` | 30 s for 3, with the nodes paused throughout | fails 1 of 1 |
| `stop_exits_0_though…` | 8 tries for 40 | fails 1 of 1 |
| `now_goes_back_after_a_resume` | Had 5 tries for 15, and has 15 again | failed only 3 of 5 with 5 tries |
| `nan_never_fails_a_robot_that_sends_in_batches` | Also holds if the stream raises, as its text allows. The original's verdict does not | not run |
| `stop_does_not_name…`, `recomputing_insists…` | A patched version for an old release; at least two spares for exactly two | not run |
| `resume_exits_0_beside_damage…` | Stricter: any status | not run |
| `reserve_without_lists_fails_the_run` | **Deleted**, since it met its trigger only sometimes. Only a unit test is left | not run |

CI skips the scripts in `timed.txt`, an open script that cannot be set up, and all of them where namespaces cannot be made.

## Races and timing

66 scripts were run on builds with their fixes, most of them once, and held in 69 of 70 runs. `punctual_samples…` was starved once, and is now in `timed.txt`. The two tests of offers and `now()` in `test_robot_calls.py` passed 25 of 25.

`inputs_follower_ends_with_a_gap…` found its fault in a whole suite at a load of 110, and held in one run here. Its second fix, in 84a81d03, was not run here.

By reading, a stall could fail these:
- `zone_loss_takes_accepted_samples`: 275 ms to spare between a pause and a kill.
- `python_hides_logged_input…`: 50 ms for a message to leave.
- `suspended_holder…`, `report_blames…` and `run_log_says…`: they count late ticks, or need a run that keeps up.
- `ros_robot_drives_again…`: the ROS node must start within 9 s.

## Not checked

Nothing was run on an idle machine, and no C++ test or simulation was run. The scripts that limit memory or a disk were only read. Most scripts were not run on a build with their bug. New files of engine tests, and of units and signs, were not read.

## A second check, from 0c9bef79 to ea518c24

Another model which wrote none of the changes read them all. The verdicts are on the tests as they stood at ea518c24. No seed was changed.

| weaker test | why | smallest mend |
|---|---|---|
| `resume_says_nothing_is_saved…` | The limit after the kill is 200 s for 40, so a silent stall of 3 minutes passes | The saved mark must move within 40 s |
| `CutOffStart` in `rigs/views.py` | A command that hangs, or ends early after erasing the run, counts as a miss and is tried again | Fail on a hang or an erased folder first |
| `run_log_says…` | Lag or a degraded run after the cut counts as a miss, so occasional harm from the cut is tried again | Require that the saved mark has risen |
| `test_copying_old_ticks_*` | Their nodes got a niceness of -15 to end a failure, which changes a fault test's timing. That was not tried on a build with the bug. The nodes also outrank other tests | Undo it |
| `finished_at_1000` | It discards set-ups in which a seat has moved. A repair once [stood still](bugs/two-tests-took-a-starved-node-for-a-fault.md) where that seems to have happened | List that as a known issue |
| `woken_leader_sets…` | It is in `timed.txt`, and no other test has a suspended leader. The other eight new scripts there have unit tests of their fixes | Add a unit test |

| other change | verdict |
|---|---|
| `test_cases.py` | As strict. Only a miss is tried again, never a fault or a failed set-up. Twelve misses fail, unless the case is open |
| The other uses of `hit`, and the longer waits | As strict. They concern the set-up or a draw. In `ros_scan…` and `ros_subscriber…` a second topic has 30 s for 5, and the bugs were that it never came |
| `run_ends_well_without…` | As strict, with a planted placement. It finds its fault 2 of 2 on 0.3.0, and holds 2 of 2 on 0c9bef79 |
| `test_learning_faults.py` | As strict. It chooses the holders anew for each try, and a page must still be mended in place |
| `test_undone_foundings.py`, `test_tried_backups.py`, `test_mistaken_retirements.py` | Stricter. The last waits 1,000 ticks longer before its kill, and a new variant that is expected to fail has the case without that wait |
| `refounding_test.cpp` | As strict: another exact name, which the fix of `reclaim` requires |
| `synapse_export…`, `ros_busy_topics…` | Stricter: a wrong export is always a fault, and the pass mark is the original one |
| `rigs/commands.py`, `test_last_copies.py`, `consensus/cluster.*`, since 12b0619e | Nothing is weaker. The first two are new, and the third has a parameter whose default changes nothing |

By reading, three cases could fail by chance:
- `restarted_member_releases…` has 4 s for steps of which 2.5 s are sleeps. It held 2 of 2 at a load of about 100.
- `resume_hides_overdue_ticks…` fails if the brain is not late enough, or takes 100 s to resume. It held 1 of 1.
- `run_ends_well_without…` fails if an early false suspicion gives both holders a seat.

Besides those three, only `test_undone_foundings.py`, `test_exiting_nodes.py` and two variants of `test_tried_backups.py` were run, on 172d255b, and gave their expected results. No C++ test was run.

The six mends that this check proposed were then made as proposed. The two `test_copying_old_ticks_*` are as they were, and run alone.

## A third check, from c72a0148 to 09b44101

A model which wrote none of the changes judged them, by reading alone. It built and ran nothing.

| weaker test | why | smallest mend |
|---|---|---|
| `ASlowNodeIsReplacedWhileItsTwinIsLateToo`, `ANodeThatLeavesItsTwin…` | They now test moves to guests. The two verdicts for a late run remain in `slower_than_twin`, for modules that are pinned or learn, and no other test was found that requires them | Run both once more with `stay`, and expect `ever_slow(1)` |
| `GetsNothingBackDuringALongSpell…` | **Deleted**, with the return home in `ComputesOnUntil…`. Heirs are gone, but the ever rarer trials of a slow node remain, and no test was found for `find_still_slow` | Restore it with pinned modules |
| `NothingChangesWhereNothingWouldBeGained` | Unchanged, but its nodes report no machine times, so no machine can be left for its strain | Set `reports_times` |
| `AMachineThatHasSlowedDown…` | Its workload now holds the spare back for a second, and it does not say why. That may give the leader the time to learn the slowness | Take that out, or add the case without it |
| `test_cases.py` | All cases have left CI for `make test-races`. A miss is a skip, where twelve failed, so a script that no longer meets its trigger fails nothing | Read the skips before a release |
| `test_mistaken_retirements.py`, `test_exiting_nodes.py`, `test_of_offers_that_bunch…` | They have left CI too, with all their assertions. `OldDisks.*` and `Offering.*` stand in for the first and last | Admit them, or run `make test-races` before a release |
| `Distributions.OfWeightsAreAsDeclared` | Slightly: fine normal weights are sampled with `fixed_indegree`, and no longer with redrawn targets. Coarse ones are spread over their step first. Both keep the old bounds | Add `fixed_outdegree` with a deviation too small to be coarse |

| other change | verdict |
|---|---|
| The rest of `rebalancer_test.cpp` | As strict, or went with its feature: going back after a spell or a failure, and moving for a round trip only if the lead suffers. The round trip that must move nothing is 2 ms, and was 6. Most deadlines are shorter |
| `tests/sim` | No bound, checker or audit is looser, and no seed has left `ctest`. Drift, failover and burst are untouched, and noise has one more bound. Learning seeds draw from six rules for four, so they are other runs now |
| `test_fork.py` | Stricter: only the parent's own snapshot counts |
| `test_tried_backups.py`, `open.txt`, `timed.txt` | Stricter: a variant and five cases must now pass, and timed cases run. The one case added to `open.txt` is new |
| The pinned digest of numerics 4 | Went with the coarse weights and the new drive. That version is unreleased, and the digests of 1 to 3 are unchanged |
| `zones_test.cpp`, the engine's references and rigs, `brian_reference.py` | As strict. They follow the product, or add cases |
| `test_a_hung_disk_is_replaced_in_a_paced_run_that_is_late` | Changed to end a failure, and as strict: the node must be replaced within the same 90 s, and saving must then go on. It no longer meets a run without a third disk, which a variant with `--no-reserves` would |
| `--no-default-snapshots` in `test_pages.py`, `test_copies.py` and `test_mending.py` | As strict. It changes their workload, but only takes away snapshots that came by chance, and moved the pages that they damage. No assertion changed |
| `Makefile` | Python tests run in 12 processes on 32 cores, where they had 8 |

No test of 12b0619e has the mark `race`. Eight of its names are gone: five in `rebalancer_test.cpp`, judged here, and three before c72a0148.

`tests/faults/promises.md` promises no less than at either commit. In `docs/operations/promises.md`:
- **One way out is withdrawn.** Retiring a lost member no longer ends a run's wait for it, which takes `resume --without`. The changelog says so.
- **"A node is slow" is out of date.** Its 2.25 s hold only where a copy cannot move cheaply, a slow saver has 30 s more beside a third disk, and copies do move while both are late. Its fault test runs on shared cores, so it meets only the old verdict.
- The archive's limit is new, and concerns only runs that ask for one.

## After 55f4a297

A model that wrote none of them read the changed tests up to 73da02f0, and found four weaker. Three are mended: the spare's lag in `rebalancer_test.cpp`, the original's digest in `test_lost_archives.py`, and the command's own recomputing beside a reserve. These are left:

- The new test of relays pauses a tenth of the nodes, where it first cut their power. That hides a stall of saving of about 3 s on over 64 nodes, which has [since been mended](a-tenth-at-once.md), and a test cuts their power again.
- `Audit::check_pruned` fails seed 20100039 wrongly: a guest that is released after the last save keeps its tail. It should count a former holder only if that held the module within the longest reach of the last save. It now does.

## A check from 55f4a297 to 3db8ecda

A model that wrote none of these changes read them.

| test | as strict? |
|---|---|
| `test_lost_holders.py` | Yes together, but less so in `make test`. The nodes now recompute what the command did, and a second variant keeps the command's path. That one has the mark `race` |
| `test_lost_archives.py` | Stricter: the original must verify and keep its digest |
| `test_keep.py` | Yes. For a while it allowed a dropped chunk to come back. The repair was mended, and the exact set of chunks is back |
| `rebalancer_test.cpp` | Yes. Against 55f4a297 it has only additions |
| `test_edited_forks.py` | Yes: another exact value, with the same tolerance. A scale that is under way at the fork now acts |

The same model then changed these, so they need another's check:

| test | change |
|---|---|
| The simulation's `settle_added_members`, now `settle_missed_member` | It gives `--without` only for the one lost machine, and only if a disk shows a halted log with that member. The `stop` must succeed, and keep all that clients had. So must that of `settle_retirements`, if it succeeds |
| `--mode lost-pair` | It waits 5 s for reserves again. Seeds 0 to 39 pass |
| `--many-runs`, and four tests in `regressions/input_log` | Their operator names a halted run's lost member with `--without`, since [no file gives it up](old-disks-and-old-files.md#no-file-gives-a-member-up). Two of the four also assert the refusal before that |
| `ABackupThatWasResumedReplacesNoOtherLog` | It is `ResumedBackups.ReplaceNoOtherLog`, with the same steps |
| `slow_verdict_keeps_two_zones_apart_beside_a_cut_link` | Its set-up pauses a node for 120 ms and not 300: see [the gate](the-gate.md#the-slow-verdict-that-never-came). Its cut and its verdict are the same |

## A check from 3db8ecda to cde4f360

A model that wrote none of these changes read every changed test and benchmark. `spec/` is unchanged, and no seed has left `ctest`.

| weaker | why | what was done |
|---|---|---|
| `ALittleLostTime…`, now `SomeLostTime…` | A machine that loses 8% beside a twin at 15% had to be left, and now one at 18%. That nothing moves while the twin is sound is stricter | Left, since the controller fails the old test. Its [floor](bad-weather.md#the-third-policy-move-less-and-mind-the-cut-loops) is meant, and the manual says so. But the two policies never ran in turn on real machines |
| `CopiesThatHaveJustMoved…` | 35% and 16% are lost, for 30% and 10% | The same |
| `ANodeWithALongRoundTrip…` | 3 s for 2, and no reason is given | Left, since the move now takes 2.6 s. The other 38 old tests of the file pass unchanged |
| `Turns.TwinsSendFewerMessages…` | After a failure, its mark went from 3 messages either way to a fifth more, and lost its lower bound | The lower bound is back. The upper one was wrong, since other links to the same node add messages, up to 17% here. By arithmetic, batches without turns still fail it |
| `lost_tenth.py` | It watched 5 s for 8, and waited for the refill only on request | Both are as they were, with `--no-verify`. The figures for 400 nodes are from the weaker form, and say so |

| other change | verdict |
|---|---|
| The four tests in `regressions/input_log`, and `--many-runs` | As strict about data, after a step that the changelog names. Two also assert the refusal. `--without` names only the machine that was lost |
| `settle_missed_member`, `settle_retirements` | Stricter: a `stop` is now judged, and a needless wait fails |
| `slow_verdict_keeps_two_zones_apart…` | As strict. The pause is only its set-up, with the same share of the time, and the verdict is still required. The lost verdicts were mended in the product, with a unit test |
| `Audit::check_pruned` | Looser only for a holder that was released within the longest reach of the last save, which must keep that tail. The caps still hold |
| `--mode lost-pair` | Stricter: 5 s for 10 |
| `ResumedBackups`, `dense_test.cpp`, `placement_test.cpp`, `cadence_test.cpp`, the old weathers | The same steps and marks, with additions |
| `FuzzDecoders.Spikes` | Half of its inputs now have the new coding |
| The refusals in `refusal_test.cpp` and `test_scattered.py` | What they refused is now a feature, and each has another slip in its place |
| The five cases that left `open.txt` | Stricter, and their scripts are unchanged |
| The other unit tests and benchmarks | They follow a signature, or add cases |

Two new tests promise less than they seem to:
- `sim.long_hops` runs one chosen seed. Seed 2014 has had 1,326 late ticks against the mark of 600.
- `camera_flood_kills_all_three_members` needs no frame to be accepted. Here 17 of 1,000 were.

These ran on 45627440, at loads of about 35 to 60. The five closed cases, the slow verdict and the flood held in one run each.
`JOBS=3 BUSY=0 tools/admit.sh` passed 50 of 50 for the three local tests of `test_shared_chunks.py`, for `test_pynn_economy.py`, and for the rewritten `test_a_halted_run_has_a_leader_again…`.
The other three changed tests of `regressions/input_log`, and `myelin_sim`, were not run.

| weaker promise | where it is said |
|---|---|
| A punctual large sample can be refused as late | Now in the promises' limits, and as an upgrade step |
| Damage to a shared chunk strikes a fork and its parent | The same |
| A wide sensor takes 90 to 250 MB on each member, or the run is refused | Now an upgrade step |
| No cluster file gives up a member of a halted run | It had its upgrade step |
| A machine is left once it loses about a fifth of its time, and not a tenth. A reserve's state may be 12,000 ticks old, and not about 4,000 | In the manual. 0.3.0 promised neither |

## A refill that was no longer needed

`test_a_record_is_recomputed_though_a_reserve_had_the_state` failed, waiting for the command to say that the nodes had recomputed the module. I took that for a race with the command's looks, and replaced it with a form that passed 50 of 50.
The checker showed that it passed for nothing: with rarer checkpoints, a reserve still has the whole past at tick 9,000, and 0 of 16 runs recomputed anything. With the holders lost at 17,000, 8 of 8 did and said so. That is the only change.

Two tests of edited forks now have one delay, since a change of rule over several is refused. The checker accepted those too.

## A check from 2c7e7884 to d6b61f6b

A model that wrote none of these changes read them. No seed was changed.

| test | as strict? |
|---|---|
| `test_a_member_that_is_listed_again…` | Stricter. The old one was wrong: [rule 2](../docs/operations/failures.md#going-on-without-a-machine) already had a halted run wait for all three members. With `Member::written_off` made to return nothing, both forms failed: one by its new assertion, and one because saving stalled. The last verdict, on `stop`, was not reached |
| `sharing_test.cpp` | Yes. The three refusals by address and generation went with that rule. Their subject, another history under the same id, is now tested by its digest, with damage and copying too |
| `ABacklogOfLateTicks…` | Yes. Its backlog had to fit in a chunk, or the chunk's end would have passed it for nothing. The assertions are the same |
| `test_another_rule_keeps_the_weights…` | Nearly. The second fork is a tick later, since one at the same tick is now refused, which a new test requires. It is compared with its own parent, within the same tolerances |
| `SeatWatch.*`, `AFollowersSeatMoves…` | Yes. They follow the new times, and bound them on both sides. The longest rest and the time to catch up are now tested too |
| `rigs/limits.py` | Yes. Only one new case limits the size of files |
| `tools/sanitize.sh` | **Narrower.** It leaves out the fault test of resets, whose Python package that build lacks. So no sanitizer sees resets on real nodes that fail |
| `full_node_cannot_be_drained…`, which left `open.txt` | Stricter, and the script is unchanged. It held in one run, which shows little for a bug that came only sometimes |
| The other scripts, and `spec/` | Only comments changed |

These ran through `tools/admit.sh` on d6b61f6b, at loads of about 110 to 210, and none failed:

| tests | runs |
|---|---|
| The new ones of `test_shared_chunks.py`, `test_archive.py` and `test_edited_forks.py` | 50 |
| `test_edited_rules.py`, and `test_another_rule_keeps_the_weights…` | 38, and then stopped for time. They are unpaced |
| Both forms of `test_a_member_that_is_listed_again…`, and `test_the_command_waits_for_a_member…` | 25, likewise |

By reading, the last of those needs the leader to miss a dead member within 3 s, which usually takes 1.1 s.

**The quicker moves of seats cannot reach `make test`.** A voting member's seat goes only to a node with other cores, and no test there gives its nodes different ones. So no test of real processes has such a move either.
`NodesThatShareTheirCoresTradeNoSeat` checks that only for the leader. It should also expect no `successor()`.

**A drain still leaves two copies,** by reading. A holder's gap is passed over only if two other holders on two machines report those chunks, and no holder of the module is being drained. The check of `verify` then still gives the go-ahead.

`promises.md` changed only in its links. These are weaker, and the manual says so:
- A fork reads each chunk that it shares, so it takes longer with its parent's age. It copies many chunks of an unpaced run of 0.3.0.
- A second change of a projection's rule at the same tick is refused.
- A member that sat the last hearing out is awaited only for the new outage.
- `lab --plastic` "does not keep pace", where it "nearly" did, and a busy sender has had 41% of its samples refused, and not 28%.
