# Are the changed tests as strict as before?

A model that wrote none of them read the changes from 2de44c3 to 5f4f6ab, and some older ones. [Earlier verdicts](independent-check.md).

| test | as strict? |
|---|---|
| `Quorum.ALoneSeedMayHaveBeenPassedByOnAnySilentNode` | Narrowed to a first seed, as the rule was. Its assertions stand, and two new cases hold the other side |
| `test_a_start_names_the_members_whose_disks_hang_and_waits_for_them` | Yes, for the documented rule that a command waits. It names both nodes, and the run must then succeed |
| The simulation's judges in 5d925ba | Stricter, with nothing taken away |
| `tests/faults/relay.py` | Yes: its throttle is off unless a test sets it |
| `checker.py`'s totals | Yes. Samples past the end are left out, and a count of 0 is now compared too |
| `list_store_test.cpp` | Yes: the same bytes, made by another call |
| `test_other_runs.py`, `test_sealed_ticks.py`, `test_rover_and_view.py`, `test_pynn_scripts.py` | Yes: only new tests, and a helper that moved |
| `test_one_bad_disk.py`, `test_long_learning.py` | Stricter: more cases, and two expected failures must now pass |
| The pinned digest of learning | Yes. Only that of the unreleased numerics 2 changed, with the fix to its arithmetic |
| `test_frames_that_were_sent_ahead_outlive_a_restart_of_all_nodes` | No: one accepted frame of 300 sufficed. One of four rounds must again have at most 20 late. The rest of `test_receipts.py` only gained tests |
| The trial's memory bound under sanitizers | The exemption never applied, since its macro was not defined for that file, and the test failed under ThreadSanitizer with 4.4 GB. The bound there is 10 GB. AddressSanitizer was not measured, and has none |
| The ledger's `DoesNotGrow` | Justified: it grows by 378 bytes, and may by 384, not 400. That such growth ends was not tested on the ledger: `StopsGrowingWithGapsBetweenTheSamples` does |
| The clients' `harness.h` | No: at an end all four nodes claimed the log. Two members do now. New cases hold that the leader alone is too few, and that silent nodes delay an end by only 2 s |
| `test_a_module_learns_on_while_verify_reads_its_pages` | No: it looked at one stretch, and an unanswered `status` counted as progress. Now every three tenths of the check must save, and all of it 1,500 ticks again |
| `test_a_restarted_member_catches_up_beside_a_wide_sensor` | Yes, and unchanged. It skips only after its assertion has held, to say that the machine was too slow to set off the bug. `Recovery` has that trigger in simulated time |
| The order of a replay's interventions in the simulation | It was unchecked, and all had turn 0. They now come with turns, which the log must keep and the engines follow. A sealer that gives new ones fails seed 2007 |
| K50, 16-bit weights | `Rounding.LosesNoChangeThatIsSmallerThanTheUnit` already holds both widths |
| K51, `splitting_test` | Exact again: the numbers of parts, a tick within 0.005 ms of its formula and not 0.15, and a faster network of 0.05 ms and not 0. These pin today's prices: beside a burst the steady module gets 6 parts, and 4 alone |
| K52, placement | The tightest of eight loops is bounded again, the usual network is back beside the slow one, and tiny populations have a test of their memory. Their time has none |
| K52, `SharesWorkAmongAllNodes` | Unchanged. It repeats, but its 1.3 for tight loops is no rule: with the brain of seed 3, one copy uses six of eight nodes, up to 1.6. Its other bounds held for seeds 1 to 3 |
| K53, tests that depend on load | Unchanged. `test_a_paused_node_is_named` passed 6 of 6 at a load of over 120 on 32 cores. The fault tests that time out on few cores were not run |

## For the rule of [all three members](all-three-members.md)

The model that changed these wrote this list. The verdicts follow it.

| tests | change |
|---|---|
| In `tests/regressions/`: `log_histories`, `stale_nodes`, and `test_` `log_rule`, `log_going_on`, `log_readers`, `log_returns`, `log_outages`, `log_foundings`, `log_seats`, `dead_foundings`, `founding_beside_absent_nodes`, `given_up_histories`, `lost_setups`, `ends_of_other_generations`, `hung_local_disk`, `mending`, `unreadable_outcomes`, `restarts_during_a_stop`, `large_transfers`. In `tests/system/`: `test_cluster`, `test_life_cycle`, `test_whole_or_nothing`. In `tests/faults/`: `rig`, `test_outages` | `--without` where they go on beside an absent member. A `stop` in doubt must fail, and not warn. Two tests that passed on a refusal now go on |
| `test_one_bad_disk` | Five tests require the refusal first, and then success with `--without` |
| The tests of a backup, an image and a moved node; `two_members_alone_can_confirm_a_lesion`; `go_on_without_what_n0_has`; `LifeCycle.ARetiredFounderLetsNoShortenedLogVote` | The stale member dies after the resume, and not before it. With `--without` they would be two losses. Refusals name the absent member, and no longer the old disk |
| `a_resume_that_founds_the_log_anew_does_not_undo_a_stop` | Its trigger no longer needs a founding. It now waits for a module's state |
| `a_gathered_run_is_whole_though_its_log_ends_in_a_change_of_members`, `with_n2_written_off` | A founding writes the member off, since the repair no longer does |
| The six expected failures about old disks, halted runs, a late copy and a launch | No longer expected to fail. `sim.commands_lose_a_last_note`, which passed either way, is gone |
| `recovery_test`, `random_faults_test`, the simulation's operator | They retire a member or found anew, where they vouched. The test of a vouched change is gone, with `log_file_test` |
| `quorum_test`, `refounding_test`, `run_folder_test`, the clients' `harness.h` | Cases of deleted exemptions are replaced by cases of the new rule |
| The judge of `myelin_sim --commands` | **Looser in one place.** While one machine's data is lost and another is off or starting, a reader may lack trailing entries with no tick or input. Its old disks are no longer marked as copies, and folders and files are set back too |
| `spec/check.sh` | Two foundings are now searched with a loss, and old disks are not recognised. The four searches of vouching and `RETIRED_NOT_COUNTED` are gone. So are `COPY_ELECTS_FIRST_LEADER` and `LONE_SEED_BESIDE_SILENCE`, which no longer fail within the bounds; the product keeps both guards. Four planted faults are new |

## Verdicts on the changes since 7f0c310

A model that wrote none of them read every changed line of the fault, regression, system and simulation tests, of the control and consensus units, and of `spec/`.

| test | as strict? |
|---|---|
| `test_outages` and `rig`; `test_` `cluster`, `whole_or_nothing`, `ends_of_other_generations`, `given_up_histories`, `hung_local_disk`, `large_transfers`, `lost_setups`, `mending`, `restarts_during_a_stop`, `unreadable_outcomes`; `log_histories` | Yes, with `--without` as the rule orders. `test_outages` gives it for no outsider |
| `test_` `one_bad_disk`, `founding_beside_absent_nodes`, `log_returns`, `log_seats`, `life_cycle` | Stricter: they require the refusal too, with status 1 |
| `test_log_going_on`, `test_log_readers` | Stricter: three tests passed on a refusal, and must now go on |
| `test_log_rule`, `test_dead_foundings`, `stale_nodes`, `LifeCycle.ARetiredFounderLetsNoShortenedLogVote` | Yes. Their member now dies after the reopening, but always long after. That left out the moment in which [a reader went wrong](bugs/a-synced-reopening-did-not-show.md), which now has a test |
| `test_the_command_that_a_refusal_names_goes_on_without_a_machine` | It added `--ticks` to the advice itself. It now types the advice as it is |
| `test_log_foundings` | No: `found_halfway` took any status of its `stop`. It requires 1 now |
| `test_log_outages`, `test_idle_holders` | Yes. The test that moved keeps its assertions |
| `test_a_sample_that_comes_after_the_end_is_refused` | It asserts the opposite of an expected failure, so it holds more than before, and the promise less. The sender is not told `late`, so no receipt lacks its marker. [The reason](markers-for-very-late-input.md) |
| The rest of `test_receipts`; `test_` `fingerprints`, `stops_in_lock_step`, `what_stop_ends`, `pynn_repeats`; `ledger_test` | Stricter: more cases, whole fingerprints, and expected failures that must pass |
| `test_formats`, `test_view`, `test_statistics`, `test_nest`, `nest_reference` | Yes: the same bounds, and the same comparisons at a step of 1 ms |
| The entries that `--commands` owes a reader | No. Reading an ended run from two members forces some exemption, but it also covered halted runs and `verify`. Both are owed every entry again |
| The lost snapshots of `--many-runs` | Looser, and rightly: [it demanded a snapshot](bugs/a-snapshot-is-lost-with-its-only-copy.md) after a loss that the limits do not allow yet. It counts the copies itself, and the product must have reported the single one |
| The rest of `tests/sim/` | Stricter: logs are cut, old disks have no mark, and `stop` has no excuse. Its time limits are the same |
| `quorum_test` | Yes, but for one case: the repair's copy now stands in for a retired member without any mark. That is wrong only after two losses, as below |
| `recovery_test`, `refounding_test`, `random_faults_test`, `log_file_test` | Yes. What is gone tested vouching and file times. No random test of the consensus alone retires a member; the simulation does |
| `testimony_test`, now `describe_replica_test`; the other control units | Yes: only names |
| `spec/` | Wider where it holds: unmarked old disks, and a loss beside two foundings. Weaker in three planted faults, which are not restored. Directed tests hold two of the guards: `Founding.IsNotCompletedByACopyOfItsOnlySeed` and `AMemberThatIsGivenUpIsTheOneLostDiskUnlessItNeverVoted`. The guard of `LONE_SEED_BESIDE_SILENCE` is not kept as it was: a first seed takes all old and new members, but no silent outsider |
| The outside scripts with `--without`: `one_full_disk_blocks_the_cluster`, `repair_turns_a_stale_end_into_the_whole_run`, `resume_refounds_on_a_stale_end`, `emptied_member_passes_for_new`, `former_member_vouches_for_a_stale_end`, `machine_listed_again_outvotes_a_resume`, `old_outcome_vouches_for_a_damaged_log`, `older_folder_believes_stale_nodes`, `retired_machine_lets_stale_nodes_vouch`, `stop_sets_a_folder_back_and_spoils_gather`, `halted_camera_run_cannot_be_stopped` | Yes: only the option |
| `repaired_member_cannot_resume` | Stricter: no refusal passes |
| `unreadable_input_log_blocks_resume` | No: its control had the option too. It has none again |
| `ends_matrix` | Yes, its judge is unchanged. Of 100 fresh situations 2 fail: one member given up, a second retired, the third away, and an old folder. A reader then gets the earlier end with status 0. By the rule those are two losses |

`tests/faults/promises.md` only gained a row. `docs/operations/promises.md` is weaker in three places, apart from `--without`: no marker after the end, events after the end beside an old disk and an absent member,
and a log that has lost just its last records, which file times sometimes showed.

## Verdicts on the last changes, up to d0f9c72

Another model that wrote none of them read the later changes and the last model's own. It built nothing.

| test | as strict? |
|---|---|
| The lost snapshots of `--many-runs` | Looser, and rightly: the next loss is allowed only once `verify` passes. The excuse covers every snapshot of that run, and not only the one with a single copy, until two copies of all are seen |
| The wait before the check of pruned logs | Looser, and rightly: [a standby needs its log](bugs/a-standby-still-fetches-pages-at-the-end.md) until it has the pages. The wait is bounded, and the check then runs anyway. It delays the check of the other nodes too |
| The limit on a module log's age | No. Some allowance is right, since checkpoints were 17,280 ticks apart and the limit was 16,384. But it grew with the newest checkpoint's age without bound, so a holder that had stopped taking checkpoints would have passed. It now ends at one sweep's period. That bound was parsed, and not run |
| [A reader past the saved mark](bugs/a-reader-finds-a-commit-first.md) | Yes. It applies only without a leader, the synced disks must show the save, and the run may then not end before it, which is a new check |
| `test_a_member_answers_while_it_applies_a_large_log` | Yes, with `--without` as the rule orders. No `stop` prints "did not answer" any more, so that half of the assertion is idle. The same condition is now a refusal, which its status 0 excludes |
| `found_halfway`, and the entries owed to a reader of a halted run | Stricter, with nothing taken away |
| The entries that `verify` owes | As strict as at 7f0c310, and **it fails**: in `--commands` seeds 6222459 and 6244484, `verify` passes with every tick but without two entries. They were logged after the end, and one member is off and another set back. The judge stays, since [a pass promises](../docs/guide/reading.md#verify) every entry on two machines and allows the next loss |
| Folders and files set back in the plain simulation | Wider, with the same judges. The older kinds are drawn less often: an empty or damaged disk in a quarter of the losses each, and a whole old disk in an eighth, where each had a third. Old seeds draw other faults now |
| The exact end of simulated runs with own cells | Yes: it touches only the new range of seeds |
| `test_stops_in_lock_step` | Stricter: the robot dies without closing, and the outside `stop` alone must end the run |
| `test_zones`, `test_log_outages`, `life_cycle_test` | Yes: only new tests, and braces |

## For [what readers get](what-readers-get.md)

| test | change |
|---|---|
| The judge of `myelin_sim --commands` | Stricter: the exemption for ended runs is gone, so every reader, `gather` and `verify` owes every entry that any client got. Its readers, like the product's, stop at the run's end |
| Readers of the plain simulation | They are done at the record's end, and no longer wait for upkeep. The audit of the disks still reads every entry |

## Verdicts on the changes since 145eb1a9

A model that wrote none of them read the changed lines of the existing tests and of `spec/`, up to 5501e339, and the later change to the fault tests' rig.

| test | as strict? |
|---|---|
| `exclusive` in `tests/system/cluster.py` | Yes: each test keeps the nodes that it had. But so no older system or fault test has the new default, in which a run leaves nodes idle. The simulation's commands and the tests of sharing do |
| `test_cluster`, `test_rival_launches` | Yes. The status, the missing folder and the named node stand, and the first now requires the reason. The command refuses before a node does |
| `test_added_leaders` | Stricter: an expected failure must pass. Its 5 s only bounded the wait for that failure |
| `added_nodes_test` | Yes. Its two cases held a client's way around nodes that it could not learn of, and that way is gone |
| `test_learning`'s announced recomputing | Yes: the same words and ticks, on a run that surely has no earlier checkpoint |
| `test_usage`, `test_import`, `test_model_arrays` | Yes, for the options and the file format as they are now |
| `test_log_last_records`, `spec/` | Stricter: a helper moved, the claim is wider, and a planted fault is new |
| The simulation's readers and the judge of `--commands` | Stricter in what is owed. But they took the record's end from the product, so an end that came too early for all clients would have passed. The entries that were given must now save every tick that any client got |
| `--mode drift` | No: in bursts a helper could compute for ever unseen. It now may for three quarters of the time. Half was tried first, and seed 6 passes that, since a helper stays a second after each burst |
| `--mode noise`; a sample's arrival in `cluster.cpp` | Noise is wider, with the same bounds. A sample now arrives when its packet does, as the deadline's rule says. The simulated machine measures that, and not the product |
| The planted `empty-disk-vote` | Yes: the same condition has a message of its own now |
| `copy_disks` and `lose_disk` in `tests/faults/` | Yes. Only unfinished temporary files are left out, and a lost disk's path is gone at once |
| `Stages.OfFineStepsGiveTheSameBitsInAnyOrder`, `SomeThreads` | The bits are compared as before. The busy model must now have no stages, and with fine steps the tasks may outnumber the threads |
| The other changed units | Yes: moved fixtures, new names, and exact figures of new designs. Numerics 1 and 2 keep their digests |

A second model read the changes in `tests/unit/engine`, `tests/unit/realtime` and `cluster.cpp` again, up to 266bcadf.

| test | as strict? |
|---|---|
| `UnevenBrain.KeepsTheBitsOfTheFirstRelease` | No. It must ask for numerics 1 now, but then nothing held these brains to their bits in a new run. `KeepsTheBitsOfNumerics3` does |
| `reference.cpp` | Yes. It takes the deck and the strips from the engine, so it checks the kernels and not the draws |
| `reference_learning.cpp` | Yes: the same equations in long double |
| `same_bits_test`, `stages_test` | Yes for the bits. The number of tasks has no bound any more in a model with fine steps |
| `precedence_test`, `threads_test`, `outlets_test` | Yes: the same assertions, with a second twin that is asked and a renamed field |
| The deadline check in `cluster.cpp` | Looser by design: a sample may wait unread in a stalled node for under 125 ms. One whose packet came late still fails, with the same 1 ms of allowance |

A third model found the changes to `copy_test` and the simulation's `operator.cpp` as strict as before. A fourth read `scenario.cpp`, which now also varies the timetable and automatic copies by seed, and changes no bound.

`sim.catches_empty-disk-vote` now also accepts a reader's tick past the saved mark, which is how seed 363 fails. Another model traced it to the plant: the emptied member elects one that rewrites six committed entries.
It found the test slightly looser, since an unrelated early read would match too. The judge should require equal saved marks at equal counts of entries, and the test accept that complaint instead. That is not built.

`test_input_logs_older_than_what_modules_took_in_are_refused` failed once, since a reader had copied the newest log to `kept.log`, and `resume` rightly went on from it. The test now removes that copy too. Another model found it as strict.

## Verdicts on the changes since 8ab08e9c

A model that wrote none of them read the changes up to dc2caf74 in every test file that had a line changed or removed. No file was deleted.

| test | as strict? |
|---|---|
| `test_disk_faults`'s state that is damaged in every copy; the pages that are lost everywhere in `test_pages` and `test_mending` | Yes. They demanded a refusal, and now demand the same digest, probes or weights. But no test on real processes was left for a loss that cannot be recomputed. `test_a_state_that_is_lost_with_the_input_log_is_refused` is one |
| The mending of pages in `test_mending` and `test_pages`, and of two module logs in `test_whole_or_nothing` | No, though two were not touched: `resume` now succeeds without a mend. They require that it recomputes nothing |
| `test_damage_that_alternates_between_a_pages_copies_is_mended` | Stricter for new pages, with 80 places. The search that mends ten in an earlier release's page lost its test, and has one in `test_losses_in_older_runs` |
| `test_peak_memory`, `test_memory_limits` | Stricter: three expected failures must pass, and a small node must get the copy that it used to decline |
| `expect_to_be_named` in `test_one_bad_disk` | Looser, and rightly: only after the run has logged the node as silent or leaderless, which is another fault than the one planted. It must still be named, and now also be cleared |
| `repeat_failed_launch` | Yes. In seed 4074 a founder's disk is full, so the launch is refused, and the simulation wipes all disks but reuses the id. The condition for repeating is unchanged. Only the opening entry is forgotten, a second one fails the seed, and a new reader takes all streams |
| The simulated disk | No: it hid temporary files from every audit, so a transfer could leak them. At the end of a storm no node may keep one that its present process began. 350 seeds pass |
| `--mode burst` | Stricter: the same surge, now with real spikes, and lower bounds |
| `AHelperHoldsOnWhileAHolderLacksSavedTicks` | No: exactly five holders had become at least five. The new planner has six there, and the test requires that |
| `precedence_test`, `departures_test`, `splitting_test`, `cadence_test` | They follow new designs, and are no fault tests. Two bounds rose: a copy waits for a checkpoint under 1.1 s in place of 0.3 s, and an overdue round 3 ticks in place of 2 |
| `anatomy_test`, `learning_test`, `reference.cpp` | Yes: only the unreleased numerics 3 has new digests |
| `slow_clock.cpp`, `test_zones`, `test_ros_node`, `ros_scenes`, `test_export`, `test_manual`, `log_segments_test`, `module_log_test`, and the rest | Yes: additions and new names |

That model changed one test itself. In `test_pages`, a holder sometimes finds the recomputed page before the command has finished, which then prints another last line.
The test now requires the line that begins the recomputing, and compares the probes as before.

## Tests that raced with recomputing

Another model, which wrote none of these three changes, read them.

| test | as strict? |
|---|---|
| `test_pages`, in eee8bf90 | Yes for the result: `resume` must succeed, say that it recomputes, and give the undisturbed probes. Only the closing line is unchecked. Tests that lose a whole state still require that line, and do not race, since the state is stored last |
| `test_zeros_at_the_end_of_a_module_log_count_as_a_lost_copy`, in 16b97279 | Yes. `verify` and `digest` must still refuse. `resume` must now recompute, and reach an undisturbed run's digest |
| `test_a_stop_that_cannot_save_returned_steps_fails`, in 16b97279 | Yes: the same assertions. It no longer covers a live command during the stop, since that would recompute the module |

That model then read the older tests that silence both holders, and added a sleep of 15 s after the fault to stand for a loaded machine.
These now pause the command while they need the module to stay lost. No assertion or limit changed.

| test | with the sleep, before | after |
|---|---|---|
| `test_a_stop_after_a_crash_fails_if_steps_are_not_saved`, through `stall_behind_returned_steps` | the stop succeeds | passes |
| `test_a_stop_knows_of_steps_that_only_read_a_model_without_inputs[nodes]` | the stop succeeds | passes |
| `test_status_names_a_module_whose_holders_are_both_down` | times out | passes |

The two tests whose stop waits for the holders wake the command first, so it still takes part in the stop.

`test_a_stop_that_cannot_save_returned_steps_fails` had a second race. If the command ended before `job.stop()` looked, leaving the job's block raised the failure again, in two of two forced trials.
The job's stop now begins while the command is paused.

The tests in `test_idle_holders` need a live `resume`, so they cannot pause it. They would race only if the test or an election stalled for 5 s or more.

`test_a_stop_early_in_a_resume_keeps_the_steps_from_before_the_crash` is as strict after 060b5c10: it waits for a save beyond the crash's, 11 as before when that was 10, and the stop must still succeed with exactly 2,000 ticks saved.

## Tests that failed in whole runs under a load of 60 to 150

| Test | What was wrong with it | Now |
|---|---|---|
| `test_every_machine_crashes_and_the_leader_returns_with_a_bad_disk[old]` | A reader made the data folder again between its removal and the old one's return, so the test's own `rename` failed | The folder is removed again until the old one is in place |
| `test_one_disk_fills_up` | Its victim had lost its modules for being slow, so it had no record to keep | The victim is chosen once the run is whole, and must have a chunk. The fault and the checks are the same |
| `test_a_run_goes_on_after_one_loss_beside_a_node_that_was_down_for_its_resume` | When `verify` took 3 s, the fourth node became a member, and `resume` was rightly refused without it | The run does not know that node, so it stays an outsider, as the test means it to |
| `test_everything_crashes_and_each_holder_has_other_pages_damaged`, and its neighbours | A slow node had got a substitute, which had no pages to damage | They wait until the run is whole, with two holders |
| `check_samples_are_answered` | A sender that was seconds behind sent old samples just as the run stopped. It told the run's tick only if it had fallen behind within one turn of its loop | It tells whenever a sample leaves over 300 ticks after its time. The checker is unchanged |

## Plainer messages

Four assertions follow a change of words, and check the same refusal with the same nodes. "No word of it from" became "no answer from" in `quorum_test.cpp`, `life_cycle_test.cpp` and `test_whole_or_nothing.py`.
"Founded anew" became "rebuilt the input log" in `run_folder_test.cpp`.

## Stops behind a lost module

A model that wrote neither commit read these two.

| commit | as strict? |
|---|---|
| 860f580b | Yes: it only pauses the command, and keeps every assertion and limit |
| 53c7fe85 | No: it dropped the job's `with` block, whose end raised the failure twice. That is mended, and the block is back |

It then changed `test_stops_in_lock_step`, which another model has yet to check. The tests paused both holders of the cortex at saved tick 10, and took the module for lost. But in the first 256 ticks
a new holder can compute it from its senders, and under load a third node may hold it already. With eight copies on one core, other nodes logged the cortex and saved every step in 3 runs of 24.
The pause now comes at tick 510, once `status` shows only those two holders. As many steps return after it as before, and each asserted tick is 500 later. All 24 runs pass.

## Verdicts on the changes from 53c7fe85 to 950bbe44

A model that wrote none of them read the changes. It ran none of these tests, and did not read the failed runs' folders.

| Change | As strict? |
|---|---|
| The old disk's return | Yes. Only the test's own `rename` is repeated, and the node starts on the same old disk |
| `test_one_disk_fills_up` | Yes. The fault still meets a burst, and the victim must still keep its record. The run must now also be whole first |
| The loss beside a node that was down for the resume | The assertion is the same, but the case is narrower. The absent outsider is now one that the run did not know at its start, so this test no longer covers a known one |
| The holders in `test_learning_faults` | **Weaker in its workload.** The checks are the same, and the wait is right. But `two_holders` waits after `start` has found a burst, so the fault can miss that burst. Before, one `status` lay between them. A wait for the next burst would mend it |
| `check_samples_are_answered` | Yes, by its stated rule. It excuses more samples, but only by the tick in which they really left, and the limit of 3,000 ticks stays |
| The four reworded refusals | Yes. They ask for the same refusals and nodes |
| `test_formats`, the recorder's `--status-gap`, and the manual's paths | Yes. There is one more fixture, and the gap's default is the old value |
| The `Makefile` | Every test runs with the same checks, but **under less load**: 12 at once on 32 cores instead of 20, and after the C++ tests and lint. So a pass does not show that a failure under the old load is mended. If one of those stages fails, the Python tests do not run |
