# Spike times in single precision fire a step late

- **Found by** a model, as a tester of the clients.
- **How it showed.** 10.1 fired at 10.2 ms.
- **Cause.** The error of single precision was rounded up to a step.
- **Fix.** A time that equals a step's in single precision is that step's.
- **Failed try.** Taking half a microsecond off all times made 12 of 2,000 drawn times fire a step before NEST's. A model found that, as tester `u-clients` (`pynn_drawn_spike_times_fire_a_step_early`).
- **Test.** `outside/pynn_single_precision_spike_times_fire_a_step_late`.
- **Cost.** None.
