"""With `angles` set to a scanner's own field of view, the ROS node drops its last ray.

A scanner covers -90 to 90 degrees, and the file has `angles = [-1.5708, 1.5708]`, which includes both ends. A
thing at 0.5 m on the first ray reaches the brain. One on the last ray does not: that sector says `range_max`,
without a warning. A fan of five rays for a sensor of five channels has every message left out, so the robot
never starts.

Right: "The nearest return in each of as many equal sectors as the sensor has channels" (robots.md).
"""

import math

from rigs.case import CONTROL, conclude
from rigs.ros_topics import Robot, accepted

EDGE = 1.571 if CONTROL else 1.5708
TOPICS = "".join(
    f'[[sensor]]\nname = "{name}"\ntopic = "/{name}"\ntype = "LaserScan"\nangles = [{-EDGE}, {EDGE}]\n'
    for name in ("scan", "fan")
)


def check():
    import myelin
    from sensor_msgs.msg import LaserScan

    def scan(ranges):
        arc = {
            "angle_min": -math.pi / 2,
            "angle_max": math.pi / 2,
            "angle_increment": math.pi / (len(ranges) - 1),
        }
        return LaserScan(**arc, range_min=0.1, range_max=8.0, ranges=ranges)

    model = myelin.Model()
    cells = model.module("spine").population("cells", 60, "IF_curr_exp")
    model.sensor("scan", cells, channels=2, deadline=100, delay=120)
    model.sensor("fan", cells, channels=5, deadline=100, delay=120)
    robot = Robot("run", TOPICS)
    robot.repeat("/scan", scan([0.5, *[math.inf] * 179, 0.5]))
    robot.repeat("/fan", scan([1.0, 2.0, 3.0, 4.0, 5.0]))
    with myelin.start(model, "run", ticks=100_000) as job, job.connect() as run:
        robot.await_that("a scan is logged", lambda: accepted(run, "scan"))
        robot.spin(30, lambda: accepted(run, "fan"))
        wide, fan = (accepted(run, name) for name in ("scan", "fan"))
        state = robot.state()
        job.stop()
    broken = wide != [(0.5, 0.5)] or fan != [(1, 2, 3, 4, 5)]
    return (
        broken,
        f"0.5 m on both outer rays is logged as {wide}, and five rays as {fan}; the state is {state!r}",
    )


conclude(check)
