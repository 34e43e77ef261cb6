# One node's loss stopped a late run for 77 s

**Found** by a model, as tester `bursts`.

**Symptom.** The saved mark stood still while the other modules went on for 32,768 ticks.

**Cause.** A copy behind its own log gave way to everything if the placement named another computing copy, even a dead one or one behind the same log.

**Fix.** It ranks as if it were 256 ticks past its log's end. While a twin extends that log, it gives way as before.

**Test.** The case `late_run_starves_the_twin_of_a_lost_node`.
