# A second sample overtakes the first, and wall clocks order interventions

- **Found by** a model, as tester `receipts`.
- **How it showed.** After a change of leader the second sample for a tick stood. A lesion and its lifting, from machines whose clocks differed by 5 s, acted in reverse.
- **Cause.** The first sample was lost ([3.7](3.7-early-samples-are-lost.md)) while the second went out at once. An intervention's stamp was its sender's wall clock.
- **Fix.** A second sample waits for the first's answer. The leader gives each intervention a *turn*: after all that are logged, unless its own process sent it before one of them. A stamp now names the process and counts its calls.
  Older interventions all have turn 0, so they keep their order, and a replay keeps the turns. Stamps from the run's clock were ruled out: they are exact only to half a round trip, and a resume changes the clock.
- **Tests.** `test_a_second_sample_does_not_overtake_the_first`, `test_interventions_act_in_the_order_of_their_receipts`, `InterventionSealerTest.ThoseOfATickActInTheOrderOfTheLogAndOfEachProgramsCalls`.
- **Cost.** A byte for each sample in the log.
