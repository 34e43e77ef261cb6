# The loss of both holders ended a run that could be recomputed

- **Found by** a model, as a tester. The run failed and said that `resume` restores the synapse lists, but no `resume` could bring back the state.
- **Cause.** Nothing computed a module from before its holders' checkpoints. A holder that came back empty missed the lists first, and blamed those.
- **Fix.** The command [recomputes the module](../recomputing-lost-modules.md). Only a copy that has the state fails a run for the lists.
- **Test.** `test_lost_holders.py`.
