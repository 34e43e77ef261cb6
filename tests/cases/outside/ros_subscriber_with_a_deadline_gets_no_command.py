"""A robot whose volatile subscriber has a QoS deadline, or a liveliness lease, gets no command and no `safe`.

Those are ROS 2's own ways for a controller to notice that commands have stopped, which robots.md tells it to
do. The state says `running`, and `qos` has no key that would make the two match. ROS itself logs a warning.

Right: "The defaults match any publisher, and any subscriber that is volatile" (robots.md). If only that
sentence is mended, this script no longer applies.
"""

from rigs.case import CONTROL, conclude
from rigs.ros_topics import Robot

TOPICS = '[[actuator]]\nname = "wheels"\ntopic = "/cmd_vel"\ntype = "Twist"\ntimeout = 2000\n'


def check():
    import myelin
    from geometry_msgs.msg import Twist
    from rclpy.duration import Duration
    from rclpy.qos import DurabilityPolicy, QoSProfile

    model = myelin.Model()
    model.actuator("wheels", model.module("spine").population("cells", 60, "IF_curr_exp"), channels=2, tau=30)
    robot = Robot("run", TOPICS)
    heard = {"plain": robot.listen(Twist, "/cmd_vel")}
    for policy in ("deadline", "liveliness_lease_duration"):
        watchdog = {} if CONTROL else {policy: Duration(seconds=5)}
        qos = QoSProfile(depth=10, durability=DurabilityPolicy.VOLATILE, **watchdog)
        heard[policy] = robot.listen(Twist, "/cmd_vel", qos)
    with myelin.start(model, "run", ticks=100_000) as job:
        robot.await_that("commands come", lambda: heard["plain"] and robot.state() == "running")
        robot.spin(30, lambda: all(heard.values()))
        state = robot.state()
        job.stop()
    counts = {name: len(messages) for name, messages in heard.items()}
    return not all(heard.values()), f"in the state {state!r}, volatile subscribers got {counts}"


conclude(check)
