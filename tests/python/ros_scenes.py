"""A robot's side of the ROS node. test_ros_node.py runs each scene in a namespace, with ROS's Python."""

import itertools
import json
import math
import os
import signal
import subprocess
import sys
from pathlib import Path

import myelin
import numpy as np
import rclpy
import tomli_w
from geometry_msgs.msg import Twist, TwistStamped
from harness import REPOSITORY, wait_until
from myelin.ros.node import Bridge
from rclpy.qos import DurabilityPolicy, QoSProfile, qos_profile_sensor_data
from sensor_msgs.msg import JointState, LaserScan
from std_msgs.msg import Float32MultiArray, Float64MultiArray, Int32MultiArray, String

ENDLESS = 10**7
LATCHED = QoSProfile(depth=100, durability=DurabilityPolicy.TRANSIENT_LOCAL)
WHEELED_ROBOT = REPOSITORY / "examples" / "ros" / "wheeled_robot.toml"


class Robot:
    def __init__(self, topics, *ros_arguments):
        self.bridge = subprocess.Popen([sys.executable, "-m", "myelin.ros", "run", topics, *ros_arguments])
        self.node = rclpy.create_node("robot")
        self.repeated = {}
        self.states = self.listen(String, "/myelin/state", LATCHED)

    def listen(self, kind, topic, qos=1000):
        heard = []
        self.node.create_subscription(kind, topic, lambda message: heard.append(message), qos)
        return heard

    def repeat(self, topic, message, qos=qos_profile_sensor_data):
        self.repeated[topic] = self.node.create_publisher(type(message), topic, qos), message

    def wait_until(self, condition, what):
        def holds():
            for publisher, message in self.repeated.values():
                publisher.publish(message)
            for _ in range(30):
                rclpy.spin_once(self.node, timeout_sec=0)
            assert self.bridge.poll() != 2
            return condition()

        return wait_until(holds, what)

    def state(self):
        return self.states[-1].data if self.states else None


class WheeledRobot(Robot):
    def __init__(self):
        super().__init__(WHEELED_ROBOT)
        self.commands = self.listen(Twist, "/cmd_vel")

    def scan(self):
        """A full turn from straight ahead, with something 0.75 m away at 88 degrees to the left."""
        ranges = [math.inf] * 360
        ranges[88], ranges[10], ranges[180] = 0.75, math.nan, 0.2
        self.repeat(
            "/scan", LaserScan(angle_increment=math.tau / 360, range_min=0.1, range_max=8.0, ranges=ranges)
        )

    def drives(self):
        self.commands.clear()
        self.wait_until(
            lambda: self.state() == "running" and any(c.linear.x > 0 for c in self.commands), "it drives"
        )

    def is_stopped(self, *states):
        return self.state() in states and self.commands[-3:] == [Twist()] * 3

    def stops(self, *states):
        self.wait_until(lambda: self.is_stopped(*states), f"it is {states}")


def brain():
    model = myelin.Model()
    body = model.module("body")
    cells = body.population("cells", 64, "IF_curr_exp", params={"i_offset": myelin.uniform(1, 2)})
    for name, channels in [("range", 32), ("joints", 4), ("speed", 2), ("reward", 1)]:
        model.sensor(name, cells, channels=channels, gain=0.1, deadline=100, delay=120)
    model.sensor(
        "events", body.population("pixels", 9, "SpikeSourceArray"), kind="spikes", deadline=100, delay=120
    )
    model.actuator("wheels", cells, channels=2, tau=30)
    return model


def start():
    return myelin.start(brain(), "run", ENDLESS, threads=1)


def accepted(run, sensor):
    samples = (s.values.tolist() for s in run.inputs() if s.sensor == sensor and s.status == "accepted")
    return [values for values, _ in itertools.groupby(samples)]


def signal_nodes(number):
    for pid in json.loads(Path("run/run.json").read_text())["pids"]:
        os.kill(pid, number)


def the_robot_stops_whenever_the_loop_is_open():
    robot = WheeledRobot()
    with start() as job, job.connect() as run:
        robot.stops("quiet /scan")
        robot.scan()
        robot.drives()
        assert robot.wait_until(lambda: accepted(run, "range"), "a scan is logged") == [[0.5] + [0] * 31]
        robot.repeated.clear()
        robot.stops("quiet /scan")
        robot.scan()
        robot.drives()
        signal_nodes(signal.SIGSTOP)
        robot.stops("late", "halted")
        signal_nodes(signal.SIGCONT)
        robot.drives()
        signal_nodes(signal.SIGSTOP)
        robot.stops("late", "halted")
        signal_nodes(signal.SIGKILL)  # the command starts them again, under a new clock
        robot.drives()
        job.stop()
        robot.stops("ended")
        assert robot.bridge.wait() == 0


def the_robot_stops_while_its_samples_are_refused():
    robot = WheeledRobot()
    with start() as job, job.connect() as run:
        robot.scan()
        robot.drives()
        taken = 0

        def refused():
            """Another sender takes each tick first."""
            nonlocal taken
            present = run.tick()
            for tick in range(max(taken, present), taken := max(taken, present + 1000)):
                run.send("range", tick, np.zeros(32))
            return robot.is_stopped("unaccepted /scan")

        robot.wait_until(refused, "it stops")
        robot.drives()
        job.stop()


def the_robot_stops_when_the_node_is_ended():
    robot = WheeledRobot()
    with start() as job:
        robot.scan()
        robot.drives()
        robot.bridge.terminate()
        robot.stops("ended")
        assert robot.bridge.wait() == 0
        job.stop()


def the_robot_stops_when_the_run_crashes():
    robot = WheeledRobot()
    brain().save("model.toml")
    command = subprocess.Popen(
        [myelin.PROGRAM, "run", "model.toml", "--out=run", f"--ticks={ENDLESS}", "--threads=1"]
    )
    robot.scan()
    robot.drives()
    with myelin.connect("run") as run:
        wait_until(run.saved, "there is something to replay")
    command.send_signal(signal.SIGSTOP)
    signal_nodes(signal.SIGKILL)
    command.kill()
    robot.stops("ended")
    assert robot.bridge.wait() == 1


def a_halt_is_not_called_an_end():
    class Halting:
        """A run that loses its clock just after it has told the time."""

        times = iter([-9.0])

        def time_until(self, _tick):
            return next(self.times, None)

        def tick(self):
            return 5000

        def ended(self):
            return False

    bridge = Bridge(Halting(), [], [])
    assert [bridge._follow_clock() and bridge._state() for _ in range(2)] == ["running", "halted"]


def joints_twists_and_arrays_go_both_ways():
    legs = {"type": "JointState", "joints": ["hip", "knee"]}
    latched = {"reliability": "reliable", "durability": "transient_local"}
    sensors = [
        {"name": "joints", "topic": "joint_states", **legs, "fields": ["position", "velocity"]},
        {"name": "speed", "topic": "speed", "type": "geometry_msgs/msg/TwistStamped", "scale": 2},
        {"name": "reward", "topic": "reward", "type": "Float32MultiArray", "when_quiet": -1, "qos": latched},
        {"name": "events", "topic": "events", "type": "Int32MultiArray", "when_quiet": "hold"},
    ]
    actuators = [
        {"name": "wheels", "topic": "efforts", **legs, "fields": ["effort"]},
        {"name": "wheels", "topic": "angles", "type": "Float64MultiArray", "offset": 1, "safe": "nothing"},
    ]
    Path("topics.toml").write_text(tomli_w.dumps({"sensor": sensors, "actuator": actuators}))
    robot = Robot("topics.toml", "--ros-args", "-r", "speed:=odometry")
    efforts, angles = robot.listen(JointState, "/efforts"), robot.listen(Float64MultiArray, "/angles")
    robot.repeat(
        "/joint_states",
        JointState(name=["knee", "toe", "hip"], position=[1.0, 2.0, 3.0], velocity=[4.0, 5.0, 6.0]),
        10,
    )
    speed = TwistStamped()
    speed.twist.linear.x, speed.twist.angular.z = 0.5, -1.0
    robot.repeat("/odometry", speed)
    robot.repeat("/events", Int32MultiArray(data=[7, 2]))
    with start() as job, job.connect() as run:
        for sensor, values in {
            "joints": [3, 1, 6, 4],
            "speed": [1, -2],
            "events": [7, 2],
            "reward": [-1],
        }.items():
            assert robot.wait_until(lambda name=sensor: accepted(run, name), f"{sensor} is logged") == [
                values
            ]
        rewards = robot.node.create_publisher(Float32MultiArray, "/reward", LATCHED)
        for data in ([math.nan], [1.0, 2.0], [3.0]):
            rewards.publish(Float32MultiArray(data=data))
        robot.wait_until(lambda: accepted(run, "reward") == [[-1], [3], [-1]], "the reward has come and gone")
        present = run.tick()
        receipts = [run.send("reward", present + ahead, [7]) for ahead in reversed(range(1500))]
        wait_until(receipts[-1].done, "the ticks ahead are taken")
        rewards.publish(Float32MultiArray(data=[7.0]))
        robot.wait_until(lambda: accepted(run, "reward")[-2:] == [[7], [-1]], "its end outlasts refusals")
        robot.wait_until(lambda: angles and any(any(each.effort) for each in efforts), "commands come")
        robot.repeat("/joint_states", JointState(name=["knee"], position=[9.0], velocity=[4.0]))
        robot.wait_until(lambda: [3, 9, 6, 4] in accepted(run, "joints"), "the knee alone is heard")
        robot.wait_until(lambda: robot.state() == "quiet joint_states", "the hip is missed")
        published = run.tick()
        wait_until(lambda: run.saved() > published, "their ticks are saved")
        job.stop()
        record = np.concatenate([batch.values[0] for batch in run.actuators()]).astype(float)
    assert all(each.name == ["hip", "knee"] for each in efforts)
    assert {tuple(each.effort) for each in efforts} <= {(0, 0), *map(tuple, record)}
    assert {tuple(each.data) for each in angles} <= set(map(tuple, record + 1))


if __name__ == "__main__":
    rclpy.init()
    globals()[sys.argv[1]]()
