# A step without an actuator waits until a lost holder is replaced (open)

- **Found by** a model, as tester `senders`.
- **How it showed.** In lock-step, half of the leader's losses held a step for 0.5 to 0.8 s. With an actuator none took over 50 ms.
- **Cause.** Such a step ends when its ticks are saved, since nothing else keeps the robot from running away from the brain. Saving takes two holders, and an unpaced run has no stand-ins, so it waits for the time-out of 750 ms.
- **Not fixed.** Stand-ins would still take 135 ms. Ending the step once it is computed needs word from a copy that no message gives, and programs may rely on its being saved.
- **Test.** `test_a_step_without_an_actuator_does_not_wait_until_a_lost_holder_is_replaced`, expected to fail. It passes if the model is given an actuator.
