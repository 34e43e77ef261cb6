# A kept connection jumped ahead, or fell back, after a resume

- **Found by** a model, as tester `steps`.
- **How it showed.** With samples sent 1,000 ticks ahead, the step after a resume gave tick 1019's values for tick 79's. A robot that was ahead of another was put back, and took the same ticks again.
- **Cause.** A resume made `Steps` forget its place and begin at the run's first open tick, as a new connection does. A local run's new link never knew the place.
- **Fix.** `StepPlace` outlives a resume, and goes to the new link. The place falls back only if the log lacks steps for the connection's own sensors, which is told as a loss.
- **Test.** `test_steps_through_sent_samples_follow_each_other_across_resumes`, `test_a_robot_that_is_ahead_of_another_stays_there_across_a_resume`.
- **Cost.** A kept connection that another has overtaken is refused once after a resume, as it is without one.
