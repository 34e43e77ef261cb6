# A stop ends a lock-step run before steps that have returned

- **Found by** a model, as a tester.
- **How it showed.** After `myelin stop` from outside, a robot whose confirmed steps had reached tick 2,000 got 1,952 from `saved()`.
- **Cause.** A step returns a moment before its ticks are saved. The leader stopped at the saved mark at once, and sealed ticks until then.
- **Fix.** Once told to stop, the leader of a lock-step run seals no more, and first saves what it has sealed.
- **Test.** `Stop.SavesEveryStepThatHasReturned`. On the real programs `saved()` was short in 3 of 3 runs with confirmed steps, and then in none of 3.
- **Cost.** A stop of a lock-step run takes up to 1 s longer.
- **What is left.** A stop must also end a run that cannot save, so after that second it ends at the saved mark as before. The later steps' samples stay in the log for a resume.
  Without sensors or interventions the leader knows of no steps, and does not wait.
