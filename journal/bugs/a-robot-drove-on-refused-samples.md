# The ROS node drove a robot whose samples were all refused

- **Found by** the node's author, and reproduced by a model as tester.
- **How it showed.** With every scan refused, the state stayed `running` and the robot got commands from a brain that held its last scan.
- **Cause.** The node watched its topics and the commands, but offers have no receipts.
- **Fix.** `unaccepted_for` tells how long a sensor's offers have gone without one being accepted. Past the topic's `timeout` the state is `unaccepted`, and the robot gets `safe`.
  A `when_quiet` value is then offered again too, since the client gives up after 100 refusals and a reward would have held for good.
- **Tests.** `Offering.OnlyAnAcceptedSampleEndsTheWait`, and the ROS scene `the_robot_stops_while_its_samples_are_refused`.
