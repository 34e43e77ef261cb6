# Two runs of a simulated history differed

- **Found by** a model, in `sim.commands_repeat_themselves`.
- **How it showed:** Seed 151 took another course each time.
- **Cause:** A command began to recompute a module on a real thread, whose end fell at any simulated time.
- **Fix:** The thread starts through `in_background`, which the simulation wraps and waits for.
- **Test:** `sim.commands_repeat_themselves`.
- **Cost and limits:** None.
