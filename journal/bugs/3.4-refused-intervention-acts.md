# An intervention that was refused acts after a resume

- **Found by** a model, as tester `history`.
- **How it showed.** A receipt raised "the run ends before tick 9865". After `resume` the lesion was accepted, by a follower that had been paused during the stop.
- **Cause.** Interventions had a queue of their own beside the samples', with none of its later mends: it was not emptied under a new clock, had no witnesses (3.6), and judged deadlines differently (3.5).
- **Fix.** One map of held offers in `SampleSealer`. A refusal is now made only where it holds for every copy, which mends four relatives that were found by reading:
  - "Too many interventions" went by the leader's own count. It is now logged, as a key in the seal.
  - "More than 10 s ahead" could cross with a resend that was taken. The client now refuses that before any copy leaves.
  - An offer without a clock could count after a resume. A client now sends none until it knows the clock.
  - The resend of an accepted intervention was refused if the run had been stopped before its tick. The ledger is now asked first.
- **Tests.** `test_a_refused_intervention_does_not_act_after_a_resume`, `InterventionSealerTest.*`, `Sending.ASampleThatIsTooFarAheadIsRefusedWithoutACopyGoingOut`. The simulation requires that the log has no refused intervention.
- **Cost.** A field in `Seal`. A new connection's first sample waits for one status.
