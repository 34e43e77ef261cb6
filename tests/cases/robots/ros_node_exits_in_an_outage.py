"""The ROS node exits with status 1 when a cluster is down for over a minute, and so never drives the robot
again.

The run keeps time for a while. Then all nodes lose power for 75 s, which is a short reboot. The node exits
with "no node of RUN answers", and stops publishing `safe`. The nodes return, the run goes on, and the robot
gets nothing.

Right: "It waits out the outage of a cluster", and "commands begin again by themselves" (robots.md).
"""

import myelin
from rigs.case import CONTROL, conclude, need, say
from rigs.robots import Cluster
from rigs.ros_robot import Robot

TOPICS = """
[[actuator]]
name = "muscles"
topic = "/muscles"
type = "Float32MultiArray"
safe = 0
"""


def case():
    from std_msgs.msg import Float32MultiArray

    model = myelin.Model()
    cells = model.module("spine").population(
        "cells", 256, "IF_curr_exp", params={"i_offset": myelin.uniform(1, 2)}
    )
    model.actuator("muscles", cells, channels=256, tau=30)
    cluster = Cluster()
    cluster.run(model, "run", 10**7, "--lead", 500)  # so that a busy machine makes no tick late
    robot = Robot("run", TOPICS)
    commands = robot.listen(Float32MultiArray, "/muscles")

    def drives():
        return robot.state() == "running" and commands and max(commands[-1].data) > 0

    need(robot.spin(30, drives), "the robot does not drive")
    robot.spin(7)
    cluster.kill()
    outage = 20 if CONTROL else 75
    say(f"all nodes are down for {outage} s")
    robot.spin(outage, lambda: robot.bridge.poll() is not None)
    cluster.up()
    commands.clear()
    again = robot.spin(40, lambda: drives() or robot.bridge.poll() is not None)
    if robot.bridge.poll() is not None:
        return (
            True,
            f"the ROS node exited with status {robot.bridge.returncode} in the outage: {robot.last_words()}",
        )
    need(again, f"the run did not go on; the state is {robot.state()}")
    return False, f"the robot drives again after an outage of {outage} s"


conclude(case)
