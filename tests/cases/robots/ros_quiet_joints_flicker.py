"""When one joint of a JointState topic stops, the sensor flickers between its stale value and `when_quiet`.

Two drivers share /joints, and the file says `when_quiet = 0`. The knee's driver dies, and the hip's goes on.
From then on the input log alternates between the quiet sample and one with the knee's last, stale position,
for good.

Right: "The topic counts as quiet if any one of them stops coming", and with a number "the sensor gets that as
it is" (robots.md).
"""

import itertools

import myelin
from rigs.case import CONTROL, conclude, need
from rigs.robots import Cluster
from rigs.ros_robot import Robot

TOPICS = """
[[sensor]]
name = "joints"
topic = "/joints"
type = "JointState"
joints = ["hip", "knee"]
when_quiet = 0
"""


def case():
    from sensor_msgs.msg import JointState

    model = myelin.Model()
    cells = model.module("spine").population("cells", 64, "IF_curr_exp")
    model.sensor("joints", cells, channels=2, gain=1, deadline=100, delay=120)
    Cluster().run(model, "run", 10**6)
    robot = Robot("run", TOPICS)
    robot.repeat("/joints", JointState(name=["hip"], position=[1.0]), "hip")
    robot.repeat("/joints", JointState(name=["knee"], position=[2.0]), "knee")
    with myelin.connect("run") as run:
        need(
            robot.spin(30, lambda: any(s.values.tolist() == [1, 2] for s in run.inputs())),
            "no joints are logged",
        )
        robot.spin(0.5)
        del robot.repeated["knee"]
        if CONTROL:
            del robot.repeated["hip"]
        robot.spin(2)  # four times the topic's timeout
        quiet_from = run.tick()
        robot.spin(2.5)
        samples = [s for s in run.inputs() if s.status == "accepted"]
    held = [
        [s for s in samples if s.tick <= tick][-1].values.tolist()
        for tick in range(quiet_from, quiet_from + 2000)
    ]
    stale = sum(values != [0, 0] for values in held)
    changes = sum(one != other for one, other in itertools.pairwise(held))
    return (
        stale > 0,
        f"in 2,000 quiet ticks the sensor had the dead knee's value in {stale}, and changed {changes} times",
    )


conclude(case)
