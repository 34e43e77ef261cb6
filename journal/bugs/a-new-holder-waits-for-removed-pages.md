# A new holder waited for pages that its source had removed

**Symptom.** `myelin_sim --forks` with seeds 103005 and 103006. A machine was lost near the end of a run that learns. One run never got its second copy back, and the other never saved its last 600 ticks.

**Cause.** The new holder had a checkpoint whose pages its source had since removed, or never had. It takes the source's whole tail again once the pages count as lost, but that took the word of every holder.
The lost machine stays a holder until its successor is whole, and never answers. In a longer run the next checkpoint ends the wait.

**Fix.** The source's word is enough. A source that lacks its own pages still refuses to give its tail, and the run fails only when all holders report a loss.
The two seeds are in `sim.steps_with_learning_in_forks`.

**Wrong guess.** Nothing was repaired or saved, so I first suspected the leader's new wait for all three members.
