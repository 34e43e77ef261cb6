# `sim.late` could pass its time limit on a loaded machine

- **Found by** a model, in a run of CI.
- **How it showed.** `ctest` ended it after 600 s.
- **Cause.** The simulated disk copied a whole file for each part of it that was read.
- **Fix.** It copies the part. The seed takes 55 s of processor time, not 131.
- **Test.** `sim.late`, unchanged.
