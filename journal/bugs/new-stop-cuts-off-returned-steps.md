# A stop ends a lock-step run before steps that have returned

- **Found by** a model, as a tester.
- **How it showed.** After `myelin stop` from outside, a robot whose confirmed steps had reached tick 2,000 got 1,952 from `saved()`.
- **Cause.** A step returns a moment before its ticks are saved. The leader stopped at the saved mark at once, and sealed ticks until then.
- **Fix.** Once told to stop, the leader of a lock-step run seals no more, and first saves what it has sealed.
- **Test.** `Stop.SavesEveryStepThatHasReturned`. On the real programs `saved()` was short in 3 of 3 runs with confirmed steps, and then in none of 3.
- **Cost.** A stop of a lock-step run takes up to 1 s longer.
- **That was not enough.** Behind a slow module the second ran out, with 800 of 2,000 ticks saved. Without inputs the leader knew of no steps. [A lease](../leases-for-returned-steps.md) mends both.
