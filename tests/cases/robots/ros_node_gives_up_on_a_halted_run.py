"""A ROS node that is started while the cluster is down exits with status 1 after 5 s, and announces `ended`.

A power cut takes the cluster and the robot's computer. The robot is back first. Its node does not wait for
the resume.

Right: it "waits out the outage of a cluster"; a halted run "waits for `myelin resume`" (robots.md).
"""

import myelin
from rigs.case import CONTROL, conclude, need
from rigs.robots import Cluster, spawn
from rigs.ros_robot import Robot

TOPICS = """
[[actuator]]
name = "wheels"
topic = "/cmd_vel"
type = "Twist"
scale = 0.01
"""


def case():
    model = myelin.Model()
    cells = model.module("spine").population("cells", 64, "IF_curr_exp", params={"i_offset": 1.5})
    model.actuator("wheels", cells, channels=2, tau=30)
    cluster = Cluster()
    running = cluster.run(model, "run", 10**7)
    if CONTROL:  # it is started before the outage
        robot = Robot("run", TOPICS)
        need(robot.spin(30, lambda: robot.state() == "running"), "the robot does not drive")
    running.kill()
    cluster.kill()
    if not CONTROL:
        robot = Robot("run", TOPICS)
    robot.spin(15, lambda: robot.bridge.poll() is not None)
    cluster.up()
    spawn("resume", "run", log="run.log")
    again = robot.spin(40, lambda: robot.state() == "running" or robot.bridge.poll() is not None)
    states = [state.data for state in robot.states]
    if robot.bridge.poll() is not None:
        return (
            True,
            f"the ROS node exited with status {robot.bridge.returncode} after the states {states}: "
            f"{robot.last_words()}",
        )
    need(again, "the run did not go on")
    return False, f"the robot drives after the resume; states: {states}"


conclude(case)
