# A step begins past `tick()` after a stop

- **Found by** a model, as tester `u-core`.
- **How it showed.** One of two programs had a step to tick 150 logged and cut short by a stop. After the resume `tick()` gave 100, and once the other program had stepped on, the next step began at 150.
- **Cause.** How far a cut step had got was taken from all sensors' seals, which the other program moves.
- **Fix.** Only the sensors that the step supplied count, so `tick()` gives 150 at once.
- **Test.** `step_begins_past_tick_after_a_stop`.
- **Cost.** None.
