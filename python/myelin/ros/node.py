"""The node. One thread takes in messages and publishes commands, since two would wait for each other's GIL.
Another stops the robot when there are no commands to give, even while the first waits for the run.
"""

import contextlib
import importlib
import math
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
from numpy.typing import NDArray
from rclpy.duration import Duration
from rclpy.exceptions import InvalidTopicNameException
from rclpy.executors import SingleThreadedExecutor
from rclpy.node import Node
from rclpy.qos import DurabilityPolicy, LivelinessPolicy, QoSProfile, ReliabilityPolicy
from rclpy.serialization import serialize_message
from std_msgs.msg import String

from .._core import InputError, RunError
from ..connection import Connection, has_heard
from .messages import BadMessage
from .table import Vector
from .topics import ActuatorTopic, Qos, SensorTopic

_WATCH_PERIOD_S = 0.01
_AWAKE_S = 0.002  # before a command is due, since an idle core may take a millisecond to wake
_LOOK_PERIOD_TICKS = 5  # at an actuator that is published less often
_ENDING_TICKS = 5000  # for the last ones to be saved
_COMPLAINT_PERIOD_S = 5.0
_LAST_WORDS = 5  # a subscriber that is not reliable may miss some


def _profile(qos: Qos, **more: Any) -> Any:
    return QoSProfile(
        depth=qos.depth,
        reliability=ReliabilityPolicy[qos.reliability.upper()],
        durability=DurabilityPolicy[qos.durability.upper()],
        **more,
    )


def _command_profile(spec: ActuatorTopic) -> Any:
    """A subscriber that watches for missing commands matches only a publisher that promises them."""
    period_s = spec.period_ticks / 1000
    return _profile(
        spec.qos,
        deadline=Duration(seconds=period_s),
        liveliness=LivelinessPolicy.MANUAL_BY_TOPIC,
        liveliness_lease_duration=Duration(seconds=max(spec.timeout_s, 2 * period_s)),
    )


def _message_class(name: str) -> Any:
    module, _, kind = name.replace("/", ".").rpartition(".")
    return getattr(importlib.import_module(module), kind)


class _Subscriber:
    def __init__(self, node: Node, run: Connection, spec: SensorTopic) -> None:
        self.spec = spec
        self.messages = 0
        self._run = run
        self._log = node.get_logger()
        self._heard = -math.inf
        self._complained = -math.inf
        self._owes_quiet_sample = True
        node.create_subscription(_message_class(spec.type), spec.topic, self._receive, _profile(spec.qos))

    def is_quiet(self) -> bool:
        return time.monotonic() - self._heard > self.spec.timeout_s

    def is_unaccepted(self) -> bool:
        return self._run.unaccepted_for(self.spec.name) > self.spec.timeout_s

    def fill_silence(self) -> None:
        if self.spec.quiet_sample is None or not self.is_quiet():
            return
        # The client gives up on a sample that keeps being late, and the last message would hold for good.
        if self._owes_quiet_sample or self.is_unaccepted():
            self._owes_quiet_sample = False
            self._run.offer(self.spec.name, self.spec.quiet_sample)

    def _receive(self, message: Any) -> None:
        self.messages += 1
        try:
            sample = self.spec.sample(message)
            if sample is not None and (age_s := self.spec.layout.age_s()) <= self.spec.usable_s:
                self._run.offer(self.spec.name, sample)
                self._heard = time.monotonic() - age_s
                self._owes_quiet_sample = True
        except (BadMessage, InputError) as cause:
            if time.monotonic() - self._complained >= _COMPLAINT_PERIOD_S:
                self._complained = time.monotonic()
                self._log.warning(f"a message on {self.spec.topic} is left out: {cause}")


class _Publisher:
    def __init__(self, node: Node, run: Connection, spec: ActuatorTopic) -> None:
        self.spec = spec
        self._run = run
        self._actuator = run.actuator(spec.name)
        self._clock = node.get_clock()
        kind = _message_class(spec.type)
        self._publisher = node.create_publisher(kind, spec.topic, _command_profile(spec))
        self._command, self._safe = kind(), kind()  # one for each thread
        self._prepared = b""
        self._due = -math.inf  # when that is, by time.monotonic()
        self._next_safe = -math.inf

    def has_command(self) -> bool:
        return math.isfinite(self._due)

    def is_late(self) -> bool:
        return time.monotonic() - self._due > self.spec.timeout_s

    def turn_after(self, tick: int) -> int:
        """The next tick at whose beginning a command goes out."""
        return max(math.ceil((tick // self.spec.period_ticks + 1) * self.spec.period_ticks), tick + 1)

    def prepare_for(self, turn: int) -> bool:
        """Modules compute ahead of the clock, so a command can mostly be made before its time."""
        try:
            command = self._actuator.at(turn - 1, timeout=0)
        except (TimeoutError, InputError, RunError):  # the run is late, or ends before
            return False
        self._prepare(*command)
        return True

    def prepare_newest(self) -> None:
        # An outage is waited out, however long. The bridge sees for itself if the run has failed.
        with contextlib.suppress(TimeoutError, RunError):
            self._prepare(*self._actuator.now(timeout=0))

    def publish_command(self) -> None:
        self._publisher.publish(self._prepared)
        self._next_safe = -math.inf

    def publish_safe(self, at_once: bool = False) -> None:
        now = time.monotonic()
        if self.spec.safe is not None and (at_once or now >= self._next_safe):
            self._next_safe = now + self.spec.period_ticks / 1000 - _WATCH_PERIOD_S / 2
            self._publisher.publish(self._filled(self._safe, self.spec.safe, now))

    def await_delivery(self) -> None:
        self._publisher.wait_for_all_acked(Duration(seconds=0.2))

    def _prepare(self, tick: int, rates: NDArray[np.float32]) -> None:
        now = time.monotonic()
        if (until_due := self._run.time_until(tick + 1)) is None:
            return
        try:
            values = self.spec.convert(rates.astype(float))
        except BadMessage as cause:
            raise InputError(f"the command on {self.spec.topic}: {cause}") from None
        self._prepared = serialize_message(self._filled(self._command, values, now + until_due))
        self._due = now + until_due

    def _filled(self, message: Any, values: Vector, due: float) -> Any:
        self.spec.layout.write(values, message)
        if header := getattr(message, "header", None):
            header.frame_id = self.spec.frame
            age_ns = round((time.monotonic() - due) * 1e9)
            stamp = max(self._clock.now().nanoseconds - age_ns, 0)
            header.stamp.sec, header.stamp.nanosec = divmod(stamp, 10**9)
        return message


class Bridge:
    def __init__(self, run: Connection, sensors: list[SensorTopic], actuators: list[ActuatorTopic]) -> None:
        self._run = run
        # Each service would add to what the executor does for every message.
        self._node = node = Node("myelin", start_parameter_services=False)
        try:
            self._subscribers = [_Subscriber(node, run, spec) for spec in sensors]
            self._publishers = [_Publisher(node, run, spec) for spec in actuators]
        except InvalidTopicNameException as error:
            raise InputError(str(error)) from None
        self._states = node.create_publisher(
            String, "~/state", _profile(Qos("reliable", "transient_local", 1))
        )
        self._told = ""
        self._turn = 0  # the tick at whose beginning it last woke
        self._clock_state = "waiting"
        self._publishing = threading.Lock()
        self._executor = SingleThreadedExecutor()
        self._executor.add_node(node)

    def serve(self, interrupted: Callable[[], bool]) -> None:
        """Until the run ends. However it leaves, the robot is told to stop. Raises RunError."""
        leaving = threading.Event()

        def watch() -> None:
            while not leaving.wait(_WATCH_PERIOD_S):
                self._watch()

        with ThreadPoolExecutor(1) as thread:
            watching = thread.submit(watch)
            try:
                while not (interrupted() or watching.done()):
                    if not has_heard(self._run):
                        self._take_messages(_WATCH_PERIOD_S)
                    elif not self._follow_clock():
                        break
                    for subscriber in self._subscribers:
                        subscriber.fill_silence()
            finally:
                leaving.set()
                watching.exception()
                self._leave()
        watching.result()

    def _take_messages(self, seconds: float, awake_s: float = 0) -> None:
        """For that long. It does not sleep in the last `awake_s`."""
        until = time.monotonic() + seconds
        in_round = self._take_message(0)  # also when it is behind
        while (left := until - time.monotonic()) > 0:
            # With another timeout rclpy starts again at the first topic, and busy ones would starve the rest.
            in_round = self._take_message(0 if in_round else max(left - awake_s, 0))

    def _take_message(self, timeout_s: float) -> bool:
        before = sum(each.messages for each in self._subscribers)
        self._executor.spin_once(timeout_s)
        return sum(each.messages for each in self._subscribers) > before

    def _clock_tick(self) -> int | None:
        """Unlike the connection's tick(), it goes on while the last ticks are saved."""
        until_origin = self._run.time_until(0)
        return None if until_origin is None else math.floor(-1000 * until_origin)

    def _follow_clock(self) -> bool:
        """Publishes the next commands when they are due. False once the run has ended."""
        if (tick := self._clock_tick()) is None:
            return self._await_clock()
        past_end = self._run.tick() + _LOOK_PERIOD_TICKS
        # It looks again, since a halt between those two calls sets tick() back.
        if tick <= past_end or (self._clock_tick() or 0) <= past_end:
            self._clock_state = "running"
        else:
            self._clock_state = "ending" if tick < past_end + _ENDING_TICKS else "late"
        if self._turn > tick + 1:  # an outage has set the clock back
            self._turn = tick
        turns = [each.turn_after(self._turn) for each in self._publishers]
        turn = max(min([tick + _LOOK_PERIOD_TICKS, *turns]), tick)
        due = [each for each, own in zip(self._publishers, turns) if own <= turn]
        unprepared = [each for each in self._publishers if not each.prepare_for(turn)]
        self._take_messages(min(self._run.time_until(turn) or 0, _WATCH_PERIOD_S), _AWAKE_S if due else 0)
        for publisher in unprepared:
            publisher.prepare_newest()
        with self._publishing:
            for publisher in due if self._state() == "running" else ():
                publisher.publish_command()
        self._turn = turn
        return True

    def _await_clock(self) -> bool:
        if self._run.ended():
            if (saved := self._run.saved()) < self._run.end():
                raise RunError(f"the run failed, or its nodes were lost, at saved tick {saved}")
            return False
        if self._clock_state != "waiting":
            self._clock_state = "halted"
        self._take_messages(_WATCH_PERIOD_S)
        return True

    def _state(self) -> str:
        if self._clock_state != "running":
            return self._clock_state
        if not all(publisher.has_command() for publisher in self._publishers):
            return "waiting"
        if any(publisher.is_late() for publisher in self._publishers):
            return "late"
        needed = [each for each in self._subscribers if each.spec.stops_robot]
        if quiet := [each.spec.topic for each in needed if each.is_quiet()]:
            return " ".join(["quiet", *quiet])
        if unaccepted := [each.spec.topic for each in needed if each.is_unaccepted()]:
            return " ".join(["unaccepted", *unaccepted])
        return "running"

    def _watch(self) -> None:
        with self._publishing:
            state = self._state()
            for publisher in self._publishers if state != "running" else ():
                publisher.publish_safe()
        # The clock also runs past the end in an outage, so only the nodes can tell that the run is over.
        if state != "ending":
            self._tell(state)

    def _tell(self, state: str) -> None:
        if state != self._told:
            self._told = state
            self._states.publish(String(data=state))
            self._node.get_logger().info(state)

    def _leave(self) -> None:
        for _ in range(_LAST_WORDS):
            for publisher in self._publishers:
                publisher.publish_safe(at_once=True)
            self._tell("ended")
            time.sleep(_WATCH_PERIOD_S)
        for publisher in self._publishers:
            publisher.await_delivery()
        self._node.destroy_node()
