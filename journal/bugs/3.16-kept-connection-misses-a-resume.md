# A kept connection missed a resume, and `start_resume` returned too soon (3.16, 3.17)

- **Found by** a model, as tester `clients`.
- **How it showed.** After a resume, input went to the dead run, the run passed for ended, or a good step raised the loss of the stopped one. `start_resume` of a crashed run returned while it was halted.
- **Cause.** Only some calls followed a resume. A view that said "ended" was believed without asking. A loss belonged to no step. "Not ended" was taken for "going on", and a leader takes a moment to find that it is halted.
- **Fix.** Every call gets its link from `Links`, which keeps the earlier ones until their losses and warnings are told. An end, or a refusal for passing it, needs the run's current word. `StepLosses` tells each step's loss once. A refused tick that is still open ends the step, so a stop that went unseen leaves no hole. `ClusterView::clocked` says whether a run goes on.
- **Test.** `tests/python/test_interruptions.py`, and the cases in `tests/regressions/`.
- **Cost.** On a cluster's run that has ended, `tick()`, `ended()` and `actuator()` take a round trip, or 1 s if its nodes are down.
