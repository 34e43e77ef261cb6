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
