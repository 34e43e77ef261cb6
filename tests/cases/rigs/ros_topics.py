"""Plays a ROS robot beside a local run."""

import subprocess
import sys
import time
from pathlib import Path


class Robot:
    def __init__(self, run, topics, *more):
        import rclpy
        from rclpy.qos import DurabilityPolicy, QoSProfile
        from std_msgs.msg import String

        Path("topics.toml").write_text(topics)
        with open("bridge.log", "w") as log:
            words = [sys.executable, "-m", "myelin.ros", run, "topics.toml", *more]
            self.bridge = subprocess.Popen(words, stdout=log, stderr=log)
        rclpy.init()
        self.node = rclpy.create_node("robot")
        self.executor = rclpy.executors.SingleThreadedExecutor()
        self.executor.add_node(self.node)
        self.repeated = []
        latched = QoSProfile(depth=100, durability=DurabilityPolicy.TRANSIENT_LOCAL)
        self.states = self.listen(String, "/myelin/state", latched)

    def listen(self, kind, topic, qos=1000):
        heard = []
        self.node.create_subscription(kind, topic, lambda message: heard.append(message), qos)
        return heard

    def repeat(self, topic, message):
        self.repeated.append((self.node.create_publisher(type(message), topic, 10), message))

    def state(self):
        return self.states[-1].data if self.states else None

    def spin(self, seconds, done=lambda: False):
        """Publishes the repeated messages at 50 Hz meanwhile. True once `done` holds."""
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            for publisher, message in self.repeated:
                publisher.publish(message)
            pause = time.monotonic() + 0.02
            while (left := pause - time.monotonic()) > 0:
                self.executor.spin_once(left)
            if done():
                return True
        return False

    def await_that(self, what, done):
        if not self.spin(40, done):
            raise TimeoutError(f"it never happened that {what}: {Path('bridge.log').read_text()[-300:]}")


def accepted(run, sensor):
    """The distinct samples in the input log, in order."""
    samples = (each for each in run.inputs() if (each.sensor, each.status) == (sensor, "accepted"))
    return list(dict.fromkeys(tuple(round(value, 3) for value in each.values.tolist()) for each in samples))
