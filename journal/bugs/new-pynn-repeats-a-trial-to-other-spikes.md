# The first change of a Poisson source repeated a PyNN trial to other spikes

- **Found by** a model, as tester `clients5`.
- **How it showed.** After `run(2500)`, `background.set(rate=60)` and another `run()`, 5.3 of the trial's 8.1 million spikes were not in its repeat, and `get_data()` joined two histories.
- **Cause.** While the source was a stimulus, its projection was an empty placeholder. The repeat had the real one. The engine groups a module's projections by the size of their weights and rounds each group's sum, so a projection that carried no spike changed the others' last bit.
- **Fix.** Every run has the real projection.
- **Test.** `test_the_first_change_of_a_drive_repeats_the_trial_to_the_bit`.
- **Cost.** One synapse for each driven cell, and a link if the source is in another module. That was not timed. Such a script may give other last bits than before; its stored runs keep theirs.
