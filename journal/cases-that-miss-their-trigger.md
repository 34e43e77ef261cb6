# Cases that miss their trigger

`run_ends_well_without_a_modules_record` failed in CI with "could not be set up". It needs a run in which a module's two holders do not both keep the input log, and drew five runs to get one. The planner breaks ties by measured round trips, and gave both a seat in 9 of 15 draws. So about one run of the test in 13 failed.

- **Tried first:** both holders in one zone. They then never shared the log, but the module's record was never lost either, in 96 tries.
- **Fix:** the other modules are pinned to one pair, so the planner's rule against twins decides all three seats. The case then held 10 times in 10, and found its fault on 0.3.0 three times in three.

**Decision.** A script plants its trigger wherever it can. Where it must win a race, it says so with `hit`, and a miss starts it afresh, up to 12 times. A miss is no verdict, so this hides no fault. Whatever the system owes stays under `need` or `verdict`, which fail at once. Rerunning every failed test was rejected, since it would hide real races.

The cases have since left `make test`, and a miss is a skip: see [the gate](the-gate.md).
