"""Times the ROS node from another node, which publishes joint states or scans and gets commands, at 500 Hz.

make ros; PYTHONPATH=build/python benchmarks/isolated_ros.sh benchmarks/ros_node.py

Each message carries its number, so the input log tells which tick took it, and each command's stamp tells its
tick. The loop's time runs from publishing a message to receiving the first command that it could act on. What
the node adds is that, less the model's own share: the sensor's delay, and the tick in which the sample acts.
"""

import argparse
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import myelin
import numpy as np
import rclpy
from numpy.typing import NDArray
from rclpy.executors import SingleThreadedExecutor
from sensor_msgs.msg import JointState, LaserScan

DELAY = 20
JOINTS = [f"joint{index}" for index in range(6)]
SENSORS = {"joints": f'type = "JointState"\njoints = {JOINTS}', "scan": 'type = "LaserScan"'}
TOPICS = """
[[sensor]]
name = "senses"
topic = "/senses"
{sensor}

[[actuator]]
name = "muscles"
topic = "/commands"
type = "JointState"
joints = {joints}
fields = ["effort"]
rate = {rate}
"""


def brain() -> myelin.Model:
    model = myelin.Model()
    cells = model.module("arm").population(
        "cells", 600, "IF_curr_exp", params={"i_offset": myelin.uniform(1, 2)}
    )
    model.sensor("senses", cells, channels=len(JOINTS), gain=1e-5, deadline=5, delay=DELAY)
    model.actuator("muscles", cells, channels=len(JOINTS), tau=10)
    return model


class Robot:
    """Its times are in ms since the run's tick 0 began."""

    def __init__(self, run: myelin.Connection, kind: str) -> None:
        self._run = run
        self._node = rclpy.create_node("robot", start_parameter_services=False)
        self._message = (
            JointState(name=JOINTS) if kind == "joints" else LaserScan(ranges=[1e6] * 1080, range_max=1e6)
        )
        self._publisher = self._node.create_publisher(type(self._message), "/senses", 5)
        self._node.create_subscription(JointState, "/commands", self._receive, 100)
        self._executor = SingleThreadedExecutor()
        self._executor.add_node(self._node)
        self.sent: list[float] = []
        self.commands: list[tuple[float, int, float]] = []  # when it came, its tick and its first value

    def drive(self, seconds: float, rate: float) -> None:
        began = time.monotonic()
        for number in range(1, round(seconds * rate)):
            # Its clock drifts against the run's, so that messages meet every phase of a tick.
            self._listen(began + 1.003 * number / rate)
            if isinstance(self._message, LaserScan):
                self._message.ranges[0] = float(number)
            else:
                self._message.position = [float(number)] * len(JOINTS)
            self.sent.append(self._now())
            self._publisher.publish(self._message)
        self._listen(time.monotonic() + 0.1)

    def _now(self) -> float:
        return -1000 * (self._run.time_until(0) or 0)

    def _listen(self, until: float) -> None:
        """It never sleeps, so that its own waking is not held against the node."""
        while time.monotonic() < until:
            self._executor.spin_once(0)

    def _receive(self, command: Any) -> None:
        now, stamp = self._now(), command.header.stamp
        age = (time.time_ns() - stamp.sec * 10**9 - stamp.nanosec) / 1e6
        if command.effort[0] > 0:  # the others tell it to stop
            self.commands.append((now, round(now - age) - 1, command.effort[0]))


def show(what: str, times: NDArray[np.float64]) -> None:
    print("{}: p50 {:.2f}, p99 {:.2f}, max {:.2f} ms".format(what, *np.percentile(times, [50, 99, 100])))


def echo() -> None:
    node = rclpy.create_node("echo", start_parameter_services=False)
    publisher = node.create_publisher(JointState, "/pong", 5)
    node.create_subscription(JointState, "/ping", lambda message: publisher.publish(message), 5)
    rclpy.spin(node)


def time_bare_ros(count: int, rate: float) -> None:
    """The same two hops through a node that only sends each message back."""
    node, executor = rclpy.create_node("pinger", start_parameter_services=False), SingleThreadedExecutor()
    times: list[float] = []
    publisher = node.create_publisher(JointState, "/ping", 5)
    node.create_subscription(
        JointState, "/pong", lambda pong: times.append(time.monotonic() - pong.position[0]), 5
    )
    executor.add_node(node)
    with subprocess.Popen([sys.executable, __file__, "--echo"]) as other:
        while len(times) < count:
            until = time.monotonic() + 1 / rate
            publisher.publish(JointState(name=JOINTS, position=[time.monotonic()] * len(JOINTS)))
            while time.monotonic() < until:
                executor.spin_once(0)
        other.kill()
    node.destroy_node()
    show("a bare echo takes", 1000 * np.array(times))


def evaluate(robot: Robot, run: myelin.Connection) -> None:
    came, ticks, values = map(np.array, zip(*robot.commands))
    record = np.concatenate([batch.values[0][:, 0] for batch in run.actuators()])
    print(f"{(record[ticks] == values).sum()} of {len(ticks)} commands are the record's for their stamp")
    # Until both have found each other, ROS drops messages.
    samples = list(run.inputs(start=int(ticks[0]), stop=int(ticks[-1]) - DELAY))
    taken = [sample for sample in samples if sample.status == "accepted"]
    sent = np.array([robot.sent[int(sample.values[0]) - 1] for sample in taken])
    answered = came[np.searchsorted(ticks, [sample.tick + DELAY for sample in taken])]
    published = int(samples[-1].values[0] - samples[0].values[0]) + 1
    print(f"of {published} messages, {len(taken)} were accepted and {len(samples) - len(taken)} late")
    print(f"{run.report()['overrun_ticks']} of {run.saved()} ticks overran")
    show("a command comes after it is due by", came - (ticks + 1))
    show("the node adds to the loop", answered - sent - (DELAY + 1))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--rate", type=float, default=500, help="of messages each way, in Hz")
    parser.add_argument("--sensor", choices=SENSORS, default="joints")
    parser.add_argument("--echo", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    rclpy.init()
    if options.echo:
        return echo()
    time_bare_ros(round(options.seconds * options.rate / 4), options.rate)
    with tempfile.TemporaryDirectory() as scratch:
        folder, topics = Path(scratch, "run"), Path(scratch, "topics.toml")
        topics.write_text(TOPICS.format(sensor=SENSORS[options.sensor], joints=JOINTS, rate=options.rate))
        with myelin.start(brain(), folder, 10**8, threads=1) as job, job.connect() as run:
            node = subprocess.Popen([sys.executable, "-m", "myelin.ros", folder, topics])
            run.wait_until_running()
            robot = Robot(run, options.sensor)
            robot.drive(options.seconds, options.rate)
            last = run.tick()
            while run.saved() <= last:
                time.sleep(0.01)
            job.stop()
            assert node.wait() == 0
            evaluate(robot, run)
            with myelin.connect(myelin.replay(folder, Path(scratch, "again"), threads=1)) as again:
                assert again.digest() == run.digest()


if __name__ == "__main__":
    main()
