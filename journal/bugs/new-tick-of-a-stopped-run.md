# `tick()` of a stopped run is not where the next step begins

- **Found by** a model, as a tester. Its script is lost, and another model found this case from its summary.
- **How it showed.** A lock-step run was killed after 1,010 ticks of steps, and stopped. A new connection's `tick()` gave 992, but after a resume its first step began at 1,010.
- **Cause.** For a run that had ended, the first open tick was taken to be the saved mark, though later ticks may be sealed.
- **Fix.** It goes by the seals, as while the run goes on.
- **Test.** `Sending.TheNextStepOfAStoppedRunBeginsAfterItsSealedTicks`.
- **What is left.** In a paced run `tick()` asks no node, so it follows the clock until the connection hears of the stop. Just after one it gave 395, and then the saved mark of 352.
