# `export inputs --follow` withholds the inputs of saved ticks

- **Found by** a model, as tester `samples`. The fix of 3.1 to 3.12 caused it.
- **How it showed.** With one sensor sent ahead in lock-step, another's 2,000 saved samples were not printed.
- **Cause.** The follower waited at each sample for its tick to be saved.
- **Fix.** It sets unsaved samples aside, as it did interventions.
- **Test.** `test_a_follower_gives_saved_inputs_while_another_sensor_is_far_ahead`.
- **Cost.** Up to 256 MiB of values. Past that it waits for the oldest to be saved.
