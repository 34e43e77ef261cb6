# A step without an actuator waits until a lost holder is replaced

- **Found by** a model, as tester `senders`.
- **How it showed.** In lock-step, half of the leader's losses held a step for 0.5 to 0.8 s. With an actuator none took over 50 ms.
- **Cause.** Such a step ends when its ticks are saved, since nothing else keeps the robot from running away from the brain. Saving takes two holders, and an unpaced run has no stand-ins, so it waited for the time-out of 750 ms.
- **Fix.** A step that is in the input log and not saved within 3 ms asks the leader how far the holders are. It ends if every module has it on one disk, and a holder has lost its connection
  or left a question unanswered for 10 ms. Later steps end likewise until saving has caught up. Stand-ins were no way: they take 135 ms and the time to send a tail.
- **Tests.** `LostNode.HoldsNoStepUpForLongWithoutAnActuator`, in simulated time, and `test_a_step_without_an_actuator_does_not_wait_until_a_lost_holder_is_replaced`.
- **Cost.** Beside a lost or stalled holder such a step returns before it is saved, as one with an actuator always does. `saved()`, readers and `close()` wait for that. A slow step asks the leader a few times more.
