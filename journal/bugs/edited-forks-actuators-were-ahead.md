# An edited fork's actuators were ahead of its clock

- **Found by** a model, from seed 66010133 of `myelin_sim`, and then on real processes.
- **How it showed.** In lock-step, `now()` gave tick 1,010 where 1,009 was due, for the whole run. `at()` of a tick before the fork never returned. The rover in lock-step stood still 29 ticks before the end. A stream "from now" could give blank ticks.
- **Cause.** An edited fork's files begin with blank ticks, which a stream skips. Its three users counted from the tick that they had asked for.
- **Fix.** All of them begin at `first_live_tick`. So `now()` waits for an edited fork's first tick, as for a new run's.
- **Test.** That seed, `test_its_actuators_give_the_tick_that_is_due_and_none_from_before_it` and `test_the_rover_drives_it_to_its_end_in_lockstep`.
