# A replay drops accepted interventions, and ends with status 0

- **Found by** a model, as tester `samples`.
- **How it showed.** With slow modules and over 128 MiB of interventions within 4,096 ticks, a replay had 137 of 140, and another digest.
- **Cause.** The feeder counted only unanswered values, but an intervention is answered once logged. They piled up behind the seal and were refused, and a refusal let the tick be closed.
- **Fix.** The feeder counts interventions until their ticks are sealed, and keeps to 4 MiB of them or to one tick's. It sends a batch's other offers only once its interventions are logged, so a refusal fails the replay.
- **Test.** `test_a_replay_with_slow_modules_has_more_interventions_than_can_wait`.
- **Cost.** A round trip for each batch that has interventions. Not timed.
