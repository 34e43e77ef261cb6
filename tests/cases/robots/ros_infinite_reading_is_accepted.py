"""The ROS node gives the brain an infinite reading as the sensor's `max`, without a warning.

Right: "A message that cannot be used is left out, with a warning ... That is one with ... a value that is not
finite" (robots.md). Without `max` it is.
"""

from pathlib import Path

import myelin
from rigs.case import CONTROL, conclude, need
from rigs.robots import Cluster
from rigs.ros_robot import Robot

TOPICS = """
[[sensor]]
name = "force"
topic = "/force"
type = "Float64MultiArray"
""" + ("" if CONTROL else "min = 0\nmax = 50\n")


def case():
    from std_msgs.msg import Float64MultiArray

    model = myelin.Model()
    cells = model.module("spine").population("cells", 64, "IF_curr_exp")
    model.sensor("force", cells, channels=2, gain=1, deadline=100, delay=120)
    Cluster().run(model, "run", 10**6)
    robot = Robot("run", TOPICS)
    message = Float64MultiArray(data=[1.0, 2.0])
    robot.repeat("/force", message)
    with myelin.connect("run") as run:
        need(robot.spin(30, lambda: any(s.status == "accepted" for s in run.inputs())), "nothing is accepted")
        message.data[0] = float("inf")
        robot.spin(2)
        logged = sorted({tuple(s.values.tolist()) for s in run.inputs() if s.status == "accepted"})
    warned = "left out" in Path("bridge.log").read_text()
    return logged != [(1, 2)], f"[1, 2] and [inf, 2] were published; the log has {logged}; warned: {warned}"


conclude(case)
