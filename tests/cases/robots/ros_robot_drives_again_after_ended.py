"""The ROS node announces `ended` in an outage, and later drives the robot again.

A run of 12 s loses all its nodes after a few seconds, and they stay down until the wall clock is past its
planned end. The node then publishes the latched state `ended`, though two thirds of the run are still to
come. The nodes return, the run goes on from its saved tick, and the robot, which was told that all is over,
gets commands to move.

Right: `ended` means "the run is over", and the robot gets "`safe` five times, and then nothing". An outage is
`late` or `halted` (robots.md).
"""

import myelin
from rigs.case import CONTROL, conclude, need
from rigs.robots import Cluster
from rigs.ros_robot import Robot

TOPICS = """
[[actuator]]
name = "wheels"
topic = "/cmd_vel"
type = "Twist"
scale = 0.01
"""


def case():
    from geometry_msgs.msg import Twist

    model = myelin.Model()
    cells = model.module("spine").population(
        "cells", 64, "IF_curr_exp", params={"i_offset": myelin.uniform(1, 2)}
    )
    model.actuator("wheels", cells, channels=2, tau=30)
    cluster = Cluster()
    robot = Robot("run", TOPICS)
    commands = robot.listen(Twist, "/cmd_vel")
    # Its imports must not use up the run's few seconds.
    need(robot.spin(60, lambda: "waiting for a run" in robot.last_words()), "the ROS node does not start")
    cluster.run(model, "run", 60_000 if CONTROL else 12_000)

    def drives():
        return any(command.linear.x > 0 for command in commands)

    need(robot.spin(9, drives), "the robot does not drive")
    cluster.kill()
    robot.spin(14)
    in_outage = robot.state()
    commands.clear()
    cluster.up()
    moved = robot.spin(30, drives)
    need(moved or robot.bridge.poll() is not None, "the run did not go on")
    robot.spin(1)
    states = [state.data for state in robot.states]
    count = sum(command.linear.x > 0 for command in commands)
    return (
        in_outage == "ended",
        f"the state in the outage was `{in_outage}`, and {count} commands to move followed; states: {states}",
    )


conclude(case)
