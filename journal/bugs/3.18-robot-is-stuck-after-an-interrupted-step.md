# After a stop in mid-step, a robot with two sensors could never step again

- **Found by** a model, as tester `clients`.
- **How it showed.** Every step raised "tick N of sensor ... has already been supplied", and `tick()` never moved.
- **Cause.** Sensors are sealed apart, `tick()` was the least seal, and a step was refused for any sensor that was further on.
- **Fix.** That refusal moves `tick()` past the sensors that the step names, and the next step closes the ticks between. The connection whose step was cut short can instead repeat it (see 3.25), which gives the record of an undisturbed run.
- **Test.** `test_a_robot_goes_on_where_one_sensor_is_ahead_of_another`.
- **Cost.** A new connection cannot tell such ticks from those that another program has sent ahead, and moves past these too. The refusal says so.
