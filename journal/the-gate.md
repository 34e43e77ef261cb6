# The gate

## The problem

CI refused the fixes of 0.4.0 three times, over five tests. Any one failure refuses everything, and 0.4.0 had added about 300 scripts that race real processes.
The last of those runs also took 37 minutes, 30 of them in pytest.

## Options

| Option | Outcome |
|---|---|
| Start a script afresh when it misses its trigger, up to 12 times | Tried in 0.4.0. CI then failed on a set-up, which was rightly not tried again |
| Run a failed test again | Rejected. Each of the three failures that were traced below was a bug of the product, which a second try would have hidden |
| Fewer tests at once: 8 for 12 | Tried in 0.4.0, and undone. The failures below came at 8 too, and it made CI longer. The two tests that led to it run alone |
| Sort tests by what decides their outcome | Chosen |

`make test` keeps every test of 0.3.0. `make test-races` has `tests/cases` and three other new tests: one sleeps while `status` asks, one races offers against the clock, and one needs seats and holders to stay where they began.
A case that misses its trigger is skipped and named. As a failure it would end nearly every `make test-races`, since over 40 scripts take luck, and a failure would then mean nothing.
The price is that a script which always misses no longer fails. The 15 cases that judge by milliseconds were skipped, and now run one at a time.

One set-up in `make test` still begins afresh: `finished_at_1000`, if a member lost its seat to an outsider before the test proper began. It repeats no verdict.

## Admission

`tools/admit.sh` runs rounds side by side, each in a pytest of its own, so that they are each other's load. A skip counts as a failure, or a test that never meets its trigger would be admitted.
All the other tests that 0.4.0 added passed 50 of 50, on 32 cores at loads of 30 to 110 from builds and other tests:

| Tests | In a round |
|---|---|
| `test_returned_steps.py` | 4 |
| `test_last_copies.py` | 6 |
| `test_tried_backups.py`, with its expected failure | 4 |
| `test_undone_foundings.py` | 1 |
| `test_reclaim.py`, and the new ones of `test_view.py`, `test_received_folder.py` and `test_drains.py` | 8 |
| those of models, PyNN, units, ROS topics, the importer and `format-5` | 106 |

## The tests that had failed

| Test | Cause | Afterwards |
|---|---|---|
| `test_a_write_to_a_local_disk_that_hangs_is_named` | [a reader's write was not watched](bugs/new-a-readers-write-hangs-unnamed.md) | 50 of 50 |
| `test_a_hung_read_of_an_earlier_run…` | [a survey never asked a node again](bugs/new-a-survey-waits-for-a-hung-disk-beside-two-sound-ones.md) | 50 of 50 |
| `test_a_chunk_that_is_damaged_in_every_copy…` | [a recomputing that was called off](bugs/new-a-recomputing-that-ends-early-says-nothing.md) | its planted twin, 50 of 50 |
| `test_a_cluster_keeps_snapshots_and_forks…` | The test's own. It damaged any snapshot, and expected the parent's. Default snapshots are spaced by measured costs, so on a starved machine the fork had one too | It names the parent's |
| `test_snapshots_that_wait_for_the_disk…` | [malloc's arenas](bugs/22.1-freed-snapshots.md), mended before | 16 of 16 |
| `test_reading_five_inputs…`, `test_steps_at_the_same_time…` | [reading ahead](bugs/22.1-five-inputs.md), and the test's own race, both mended before | 16 of 16 |
| `slow_first_answer_freezes_the_clock` | [a first try at a steady clock](bugs/17.4-the-clock-goes-back.md), which was dropped with that script | `SteadyClock.ASlowFirstAnswerPutsItLittleAhead` |

Repeating a rare failure found only the first. The second passed 228 repeats, and 59 more with paused nodes, and was then traced in minutes from the files of one failure. So keep a failed test's folder.

## Three more, each traced from the files of one failure

**`test_a_hung_disk_is_replaced_in_a_paced_run_that_is_late`** was wrong since [the third disk](../docs/internals/moves.md#the-third-disk). It took saving for a sign that the hung node had been replaced, and then expected its name at once.
Now the third disk saves all along: the saved mark went from 800 to 896 about 3 s into the hang, and a disk counts as hung after 5 s. So the test passed only where 64 more ticks took until then.
It now waits for the replacement itself within the same 90 s, expects the name at once as before, and also expects saving to go on afterwards.

**`test_another_runs_page_does_not_pass_verify`** found `pages/` empty. Default snapshots are 4,000 ms of measured work apart, and at least 8,192 ticks. On the starved machine one fell on 8,192, so the last pages were in `kept-pages/`.
Nothing was lost. The tests that pick files from `pages/` after a run of fixed length over 8,192 ticks now give `--no-default-snapshots`.

**`test_pages_that_are_damaged_in_different_places_mend_each_other`** showed a flaw of the repair. One holder had run 10,000 ticks ahead, so its first log segment was still there at the end, with a checkpoint on the snapshot's pages.
The repair counted that older state as whole, copied it to the other holder, and dropped the damaged page. That made two good copies, but of a state 8,192 ticks older than the two disks could have put together.
A disk's `needed_pages` now always has the newest checkpoint's, and a disk that can go on from an older one gets them too. On the failure's folder, `resume` left 9 and 9 pages before, and leaves 10 and 10.

## What is left

- The 1,800 tests of 0.3.0 were never admitted one by one, and some of them judge by time. Two runs at a load of about 100 had two failures by chance in 3,400 tests, and a starved one two more in 478.
  So "never" is not shown. `make test PYTEST_JOBS=40` looks for the next.
- About 50 cases in `cells`, `files`, `outside` and `steps` use no clock and no cluster, and could be admitted. A round of them takes 320 s of one core, which was too much for 50 rounds beside the other work.
- The mended losses in `tests/cases` mostly have no test in `make test` yet.

## Four holders of one module

`test_a_stored_run_follows_zones_that_are_named_later` failed once at a load of over 100, and hung in 4 of 24 repeats. `status` showed four holders of one module, which I took for a hand-over that the run's end had cut short.
In fact the planner had cut that module in two, by its measured cost, and each part had two holders in two zones. The test counted by module, and now counts by part.
A trial on a busy machine overrates a module of 32 cells, and [parts had no floor](bad-weather.md#a-module-of-32-cells-was-cut-in-two).

## One run of `make test-races`

At 51e9b12c, under a load of 30 to 90: 262 passed, 11 failed as expected and 5 passed unexpectedly. `ros_busy_topics_starve_those_listed_after_them` missed its trigger.
`slow_verdict_keeps_two_zones_apart_beside_a_cut_link` could not be set up, since its slow node got no verdict within 40 s. Copies that can move cheaply were then [exempt from it](bad-weather.md#two-gaps-that-the-gates-seeds-showed), and the script held in one run after that was mended.

## Beside 16 busy loops and eight builds

At 55f4a297, under a load of 40 to 90, two of 1,861 Python tests failed. Both were the tests' own.

- `test_a_local_run_is_read_whole_though…` cut two logs after the longest record that had the bytes of tick 310. The first save had them too, as a time of 310 µs, and was longer. So the test itself removed the last save. It now looks for a save that ends there.
- `test_clients_cannot_reach_the_leader` found no accepted sample. Its sensor was up to 2.8 s behind its plan, so the samples were rightly late. It had waited for its output pipe: lines that it wrote at 6.1 s were still being read at 7.5 s, 8 kB for each turn of the recorder's thread.
  A sensor's pipe now holds 1 MB, and is read whole.

## Its time

`.ci/run` took 1,833 s on an idle machine. By the logs of its stages, about 1,100 s were the Python tests, 120 the two that run alone, and the rest the build, `ctest` and clang-tidy.

| Change | Why | Expected |
|---|---|---|
| 16 Python tests at once, for 12 | They mostly wait, and take 0.9 cores each | 275 s |
| clang-tidy takes the largest units first | The largest ended last, and pytest waits for it | up to a unit's time |
| `ctest` has 24 tests at once, for 16 | Its tests add up to more than clang-tidy's share leaves idle | under 100 s |

These are estimates. The machine was never idle, so none was timed.

## Later admissions

At loads of 40 to 110, `test_lost_archives.py`, `test_trace.py` but for its first test, and two of `test_disk_forecast.py` passed 50 of 50.
`test_lost_histories.py` failed its 50th round: it looked at a returning node's disk 200 ms before that had set its chunk aside. It now waits for that, and has passed 50 of 50, with `test_archive_copies.py`, `test_own_learning.py` and the runs of `test_trials.py`.
Most of `test_archive.py` counts on a run lasting long enough for chunks to move, and so keeps its mark. `test_own_rules.py` is planted, but its 50 rounds of Brian2 have not been run.

## Beside 16 busy loops

`.ci/run` at 55f4a297 passed on an idle machine in 1,833 s. Beside 16 busy loops and builds, at loads of 50 to 100, it took 44 minutes and failed two of 1,861 tests in Python. Both were the tests' own faults, and are mended:
one looked for a save by its bytes and found a timing of the same value, and one's sensor was held up by its output pipe. So a pass under that load is not shown yet.

## A second run of `make test-races`

At 38edbadf, beside the gate at a load of up to 96: 287 passed, 10 failed as expected, 5 passed unexpectedly, and `run_ends_well_without_a_modules_record` missed its trigger. Two could not be set up.
`paused_leader_holds_readers_for_over_a_second` found the machine too busy. `slow_verdict_keeps_two_zones_apart_beside_a_cut_link` got no verdict for its slow node, as in the first run, so the cause that was guessed then is in doubt.

## The slow verdict that never came

Printing the evidence of each report showed two causes.

- **The system lost verdicts.** The charge reached its limit again and again. But a node that wakes sends several reports at once, and the second took 1 to 3 ms off before the next review. The last charge may now go past the limit.
- **The script's trigger was a race.** With two zones, seals wait for the paused member. Its pauses of 300 ms outlasted the sensor's 190 ms of slack, so its twins were as late, unless they caught up before it reported. In three runs it was the slower in 0 to 3 of 125 reports. It is rightly not blamed then, so the pauses are now 120 ms. The case then held in 3 of 3 runs.

## The unexpected passes

One run of the open cases had four. Only `member_on_a_slow_link_never_catches_up` has a fix, which its log shows at work, so it is closed.
`stopped_run_keeps_the_nodes_threads` failed in the next run, `woken_node_refuses_runs…` has no fix, and `slow_third_member_holds_a_stop_up` is still slow.

`test_edited_forks.py`, `test_own_rules.py`, `test_keep.py` and the cluster's tests in `test_archive.py` passed 50 of 50 at loads of 40 to 90, and are admitted.

## A member that was killed while the run was halted

CI refused 2c7e7884 over `test_a_member_that_is_listed_again_under_a_live_command…`: after the kill of n1, nothing was saved. It failed in 2 of 13 rounds at a load of 35, and the first guess, one of the hundred new commits, was wrong.

- **The test raced the resume.** It restarted all nodes, and killed n1 as soon as n2 voted. The run is halted until the command resumes it, and that takes all three members. The resume and n2's reinstatement both come 300 ms after the election.
  A dead member passes for a voter for 1.1 s, so the test passed whenever the command had seen the halt before the kill. Holding the command up for 1.5 s made it fail in the same way.
  It now kills n1 once the run is saving again. In one form n2 starts with the others, as before. In the other it starts last, so that the kill follows its vote at once, as before. Both passed 50 of 50, twice, at loads of 45 to 105.
- **Its verdict had grown blind.** With the original bug put back, both forms passed, since a `stop` now needs every member anyway. So it also requires the change of members that ends the mark. With the bug, the two that are left also stall at their first election.
- **The command broke its word.** It said that the run goes on by itself once n1 is back. After 3 s it tried a founding, which needs n1 too, and 10 s later it exited. It now waits for a member, as it does when there is no leader.
  `test_the_command_waits_for_a_member_that_dies_while_the_run_is_halted` fails without that, and passed 50 of 50.

So a test that restarts all nodes must see the saved mark move before it takes a member away. Votes and a leader do not show that the run is live.

A search for that pattern found one more that leans on time: `test_two_members_alone_can_confirm_a_lesion…` of 0.3.0 gives a member 1 s to sync a reopening, since `status` does not show that. It passed 16 of 16 at a load of about 90, and is unchanged.
So did the three other tests of real processes that had been changed without an admission.

## Three failures at a load of 160 to 200

**`test_a_new_fork_is_not_behind_its_fork_point`** failed in its set-up, a step of 5,000 ticks to the run's end: `the run ended at tick 5000, and may lack some of the step's samples`. All had been accepted.
In lock-step only the leader answers. If the lead changed before the old leader had applied a seal, and the new one had applied it as a follower, nobody gave those receipts. The robot asks again, but a local run's nodes end some 50 ms after its last tick.
A member now keeps the acceptances that it has withheld, for unsaved ticks, and gives them when it takes over. Letting followers answer was rejected, since a step counts on the leader's status having all that it has receipts for. Keeping the nodes up for longer would only have narrowed the race.

| that step alone, at loads of 140 to 200 | failed |
|---|---|
| before | 3 of 184 |
| before, with random nodes paused for 12 ms | 17 of about 740 |
| after, with those pauses | 0 of 600 |

`LockstepSealerTest.ANewLeaderGivesTheReceipts…` holds it.

**`test_a_chunk_that_is_damaged_in_every_copy…`**: the nodes had recomputed the chunk 0.5 s before the run's end, and `resume` left without saying so. By reading, its last survey had shown headway, which makes a loss count as new, and so as not worth waiting for.
The command now stays until it has told how a refill that it announced has ended. No test plants that moment.

**`test_a_film_that_is_sent_at_once_and_ahead_is_accepted`** is of 0.3.0 and judges by time. Its nodes were without a leader for seconds at a stretch. It had passed at loads of about 100, and is unchanged.
