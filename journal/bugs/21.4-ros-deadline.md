# A ROS subscriber with a deadline gets no command

- **Found by** a model, as tester `outside`.
- **How it showed.** Subscribers with a deadline or a liveliness lease got nothing, while the state was `running`.
- **Cause.** The publisher offered neither, so DDS did not match them.
- **Fix.** It offers what it keeps: its period as the deadline, and its `timeout` as the lease.
- **Test.** `ros_subscriber_with_a_deadline_gets_no_command`.
- **Cost.** A timer in DDS for each topic, not timed.
