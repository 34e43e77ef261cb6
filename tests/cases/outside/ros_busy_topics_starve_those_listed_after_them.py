"""Busy topics keep the ROS node from reading the topics that its file lists after them.

Six legs publish their joints at 1 kHz each, which is more than the node can read. That would do no harm,
since only the newest sample counts. But a bumper at 50 Hz that is listed last then loses most of its
messages, without a warning, though both ends are reliable. The node calls it `quiet` and stops the robot.
Listed first, most reach the brain.

Right: a topic is `quiet` only "after so many ms without a usable message" (robots.md), whatever its place in
the file.

The control has the same load, and lists the bumper first.
"""

import subprocess
import sys

from rigs.case import CONTROL, conclude, hit
from rigs.ros_topics import Robot, accepted

LEGS, HZ, SECONDS = 6, 1000, 10
LEG = """
[[sensor]]
name = "leg{0}"
topic = "/leg{0}"
type = "JointState"
joints = ["hip", "knee", "ankle"]
fields = ["position", "velocity", "effort"]
when_quiet = "hold"
"""
BUMPER = """
[[sensor]]
name = "bumper"
topic = "/bumper"
type = "Float32MultiArray"
qos = { reliability = "reliable" }
"""
WHEELS = '[[actuator]]\nname = "wheels"\ntopic = "/cmd_vel"\ntype = "Twist"\ntimeout = 5000\nrate = 10\n'
DRIVER = f"""
import time, rclpy
from rclpy.serialization import serialize_message
from sensor_msgs.msg import JointState

rclpy.init()
node = rclpy.create_node("legs")
publishers = [node.create_publisher(JointState, f"/leg{{leg}}", 10) for leg in range({LEGS})]
ones = [1.0] * 3
names = ["hip", "knee", "ankle"]
message = serialize_message(JointState(name=names, position=ones, velocity=ones, effort=ones))
start = time.monotonic()
for turn in range({HZ} * 100):
    for publisher in publishers:
        publisher.publish(message)
    time.sleep(max(0, start + turn / {HZ} - time.monotonic()))
"""


def check():
    import myelin
    from std_msgs.msg import Float32MultiArray

    model = myelin.Model()
    cells = model.module("spine").population("cells", 90, "IF_curr_exp")
    for name, channels in [*((f"leg{leg}", 9) for leg in range(LEGS)), ("bumper", 1)]:
        model.sensor(name, cells, channels=channels, deadline=200, delay=220)
    model.actuator("wheels", cells, channels=2, tau=30)
    legs = "".join(map(LEG.format, range(LEGS)))
    robot = Robot("run", (BUMPER + legs if CONTROL else legs + BUMPER) + WHEELS)
    count = Float32MultiArray(data=[0.0])
    robot.repeat("/bumper", count)

    def count_on():
        count.data[0] += 1

    with myelin.start(model, "run", ticks=150_000) as job, job.connect() as run:
        robot.await_that("the loop is closed", lambda: robot.state() == "running")
        driver = subprocess.Popen([sys.executable, "-c", DRIVER])
        robot.await_that("joints are logged", lambda: accepted(run, "leg0"))
        robot.spin(1)
        before = len(robot.states) - 1
        robot.spin(SECONDS, count_on)
        quiet = sum(each.data == "quiet /bumper" for each in robot.states[before:])
        driver.kill()
        robot.spin(1)
        sent, logged = int(count.data[0]), sum(value > 0 for (value,) in accepted(run, "bumper"))
        turns = sum((each.sensor, each.status) == ("leg0", "accepted") for each in run.inputs())
        job.stop()
    hit(sent > 100, "the robot was too slow")
    # A node that is short of processor time loses every topic's messages, wherever that is listed.
    hit(turns > 1.5 * sent, f"even a leg got only {turns} turns, beside the bumper's {sent} messages")
    return (
        logged < 0.4 * sent,
        f"{logged} of the bumper's {sent} messages are logged, and {turns} of a leg; it was called "
        f"quiet {quiet} times",
    )


conclude(check)
