# The ROS node gives the brain wrong readings

- **Found by** a model, as tester `outside` and `robots`.
- **How it showed.** A bumper behind six busy topics lost most of its messages. A scan's last ray, and a sector that had never had a valid ray, read as free. An infinite reading became `max`. With one joint silent, the sensor flickered between its stale value and `when_quiet`.
- **Cause.** rclpy starts again at the first subscription whenever the timeout changes. The margin for the first ray pushed the last one out. Sectors began at infinity. Numbers were limited, and joints stored, before they were checked. A message was offered however old its other joints were.
- **Fix.** The node keeps a timeout of 0 until a round of all topics is over. The arc has a margin at both ends. Checks come first, and a sample with a silent joint does not replace the quiet one.
- **Test.** The `ros_busy`, `ros_scan`, `ros_quiet` and `ros_infinite` cases, and `test_ros_topics.py`.
- **Cost.** One more call of the executor after each wait, not timed. A scanner with a sector that is always blind needs `angles`.
