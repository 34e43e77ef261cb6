"""Plays a ROS robot beside a cluster."""

import sys
import time
from pathlib import Path

from rigs import robots as rig


class Robot:
    def __init__(self, run, topics):
        import rclpy
        from rclpy.qos import DurabilityPolicy, QoSProfile
        from std_msgs.msg import String

        Path("topics.toml").write_text(topics)
        self.bridge = rig.spawn(
            "-m", "myelin.ros", run, "topics.toml", program=sys.executable, log="bridge.log"
        )
        rclpy.init()
        self.node = rclpy.create_node("robot")
        self.executor = rclpy.executors.SingleThreadedExecutor()
        self.executor.add_node(self.node)
        self.repeated = {}
        self.states = self.listen(
            String, "/myelin/state", QoSProfile(depth=100, durability=DurabilityPolicy.TRANSIENT_LOCAL)
        )

    def listen(self, kind, topic, qos=1000):
        heard = []
        self.node.create_subscription(kind, topic, lambda message: heard.append(message), qos)
        return heard

    def repeat(self, topic, message, key=None):
        self.repeated[key or topic] = self.node.create_publisher(type(message), topic, 10), message

    def state(self):
        return self.states[-1].data if self.states else None

    def spin(self, seconds, done=lambda: False):
        """Publishes the repeated messages at 100 Hz meanwhile. True once `done` holds."""
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            for publisher, message in self.repeated.values():
                publisher.publish(message)
            pause = time.monotonic() + 0.01
            while (left := pause - time.monotonic()) > 0:
                self.executor.spin_once(left)
            if done():
                return True
        return False

    def last_words(self):
        lines = Path("bridge.log").read_text().splitlines()
        return next((line for line in lines if line.startswith("myelin.ros")), lines[-1] if lines else "")
