# A new member forgot a robot's lease

**Seen.** Under a load of 90, `test_a_stop_waits_for_the_last_step_of_a_robot_that_has_died` once stopped at tick 10 with status 0, though steps had returned up to tick 2,000.

**Cause.** With a sensor, a lease was only in the members' memory, and the robot reminded them of it. The robot was dead, a spare took a paused member's seat, and that spare was elected.

**Fix.** Every lease is committed to the input log before it is granted, as those of models without inputs already were. The reminders are gone.

**Test.** `ReturnedSteps.AreAwaitedByALeaderThatNeverHeardFromTheRobot`.
