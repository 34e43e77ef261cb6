"""What each type of message has to say, as a flat vector of numbers."""

import math
import time
from abc import ABC, abstractmethod
from typing import Any

import numpy as np

from .table import Table, Vector

_ANGLE_MARGIN = 1e-5


class BadMessage(Exception):
    """It is left out, as if it had not come."""


class Layout(ABC):
    size: int
    # Whether a command of zeros is known to stop a robot. For a position it would be a sudden move.
    zero_stops = False

    @abstractmethod
    def __init__(self, table: Table, wanted: int) -> None:
        """`wanted` is the size for a layout that has none of its own."""

    @abstractmethod
    def read(self, message: Any) -> Vector | None:
        """None if it has nothing to say yet. Raises BadMessage."""

    def age_s(self) -> float:
        """Of the oldest of the numbers that read() has just given."""
        return 0.0


class CommandLayout(Layout):
    @abstractmethod
    def write(self, values: Vector, message: Any) -> None: ...


class Scan(Layout):
    """The nearest return in each of `size` equal sectors."""

    def __init__(self, table: Table, wanted: int) -> None:
        self.size = wanted
        self._angles = table.numbers("angles", 2) if table.has("angles") else None
        if self._angles is not None and not 0 < np.ptp(self._angles) <= math.tau + 0.01:
            table.fail("angles must be [FIRST, LAST] in radians, which differ by at most a full turn")
        self._reach = table.number("reach", None, 0.001, 10_000) if table.has("reach") else None
        self._metres = np.full(wanted, np.nan)

    def read(self, message: Any) -> Vector:
        # By REP 117, -inf is too near to measure and +inf too far. Many drivers give 0 for a failed ray.
        ranges = np.array(message.ranges, float)
        too_near = np.isneginf(ranges)
        valid = too_near | ((ranges >= message.range_min) & (ranges > 0))
        ranges[too_near] = message.range_min
        sectors = self._sectors(message)
        inside = sectors < self.size
        if not np.bincount(sectors[inside], minlength=self.size).all():
            raise BadMessage(f"its {len(ranges)} rays do not reach each of the {self.size} sectors")
        nearest = np.full(self.size, np.nan)
        np.fmin.at(nearest, sectors[inside & valid], ranges[inside & valid])
        if np.isnan(nearest).all():
            raise BadMessage("none of its rays has a valid range")
        self._metres = np.where(np.isnan(nearest), self._metres, nearest)
        if (blind := np.isnan(self._metres)).any():
            raise BadMessage(f"sector {blind.argmax()} has not had a valid range yet")
        if self._reach is None:
            # Without a range_max, a free sector is as far as the sensor's `max` allows.
            farthest = np.fmin(message.range_max, np.finfo(float).max)
            return np.where(self._metres > farthest, farthest, self._metres)
        return np.where(self._metres > message.range_max, 0, np.maximum(1 - self._metres / self._reach, 0))

    def _sectors(self, message: Any) -> Any:
        """For each ray. One outside the angles has `size` or more."""
        rays = np.arange(len(message.ranges))
        if self._angles is None:
            return rays * self.size // max(len(rays), 1)
        if not math.isfinite(message.angle_min + message.angle_increment):
            raise BadMessage("its angles are not finite")
        first, last = self._angles
        turned = (message.angle_min + rays * message.angle_increment - first) * np.sign(last - first)
        # Angles come in single precision, which must not push a ray on an edge out of its sector.
        arc, turned = abs(last - first), (turned + _ANGLE_MARGIN) % math.tau
        sectors = np.minimum((turned / arc * self.size).astype(int), self.size - 1)
        return np.where(turned <= arc + 2 * _ANGLE_MARGIN, sectors, self.size)


class Joints(CommandLayout):
    """Each field in turn, for the joints in the file's order."""

    def __init__(self, table: Table, wanted: int) -> None:
        self._joints = table.names("joints")
        self._fields = table.names("fields", ["position"], among=("position", "velocity", "effort"))
        self._columns = {joint: column for column, joint in enumerate(self._joints)}
        self._state = np.full((len(self._fields), len(self._joints)), np.nan)
        self._heard = np.zeros(len(self._joints))
        self.size = self._state.size
        self.zero_stops = "position" not in self._fields

    def read(self, message: Any) -> Vector | None:
        # Several drivers may share the topic, each with its own joints.
        places = [place for place, joint in enumerate(message.name) if joint in self._columns]
        columns = [self._columns[message.name[place]] for place in places]
        if places:
            values = np.array([self._field(message, field)[places] for field in self._fields])
            self._check_finite(values, [message.name[place] for place in places])
            self._state[:, columns] = values
            self._heard[columns] = time.monotonic()
        self._check_finite(self._state, self._joints)
        return self._state.flatten() if places else None

    def _check_finite(self, values: Vector, joints: list[str]) -> None:
        if not (known := np.isfinite(values)).all():
            row, column = np.argwhere(~known)[0]
            raise BadMessage(f'joint "{joints[column]}" has no finite {self._fields[row]}')

    def age_s(self) -> float:
        return time.monotonic() - float(self._heard.min())

    def write(self, values: Vector, message: Any) -> None:
        message.name = self._joints
        for field, row in zip(self._fields, values.reshape(self._state.shape)):
            setattr(message, field, row.tolist())

    @staticmethod
    def _field(message: Any, field: str) -> Vector:
        values = np.array(getattr(message, field), float)
        if len(values) != len(message.name):
            raise BadMessage(f"it has {len(values)} values of {field} for {len(message.name)} joints")
        return values


class Twist(CommandLayout):
    zero_stops = True

    def __init__(self, table: Table, wanted: int) -> None:
        known = [f"{part}.{axis}" for part in ("linear", "angular") for axis in "xyz"]
        self._fields = [field.split(".") for field in table.names("fields", ["linear.x", "angular.z"], known)]
        self.size = len(self._fields)

    def read(self, message: Any) -> Vector:
        return np.array([getattr(getattr(message, part), axis) for part, axis in self._fields])

    def write(self, values: Vector, message: Any) -> None:
        for (part, axis), value in zip(self._fields, values.tolist()):
            setattr(getattr(message, part), axis, value)


class StampedTwist(Twist):
    def read(self, message: Any) -> Vector:
        return super().read(message.twist)

    def write(self, values: Vector, message: Any) -> None:
        super().write(values, message.twist)


class Array(Layout):
    """Its data in the order that it has them, whatever their dimensions."""

    def __init__(self, table: Table, wanted: int) -> None:
        self.size = wanted

    def read(self, message: Any) -> Vector:
        return np.array(message.data, float)[message.layout.data_offset :]


class FloatArray(Array, CommandLayout):
    def write(self, values: Vector, message: Any) -> None:
        message.data = values.tolist()


LAYOUTS: dict[str, type[Layout]] = {
    "sensor_msgs/msg/LaserScan": Scan,
    "sensor_msgs/msg/JointState": Joints,
    "geometry_msgs/msg/Twist": Twist,
    "geometry_msgs/msg/TwistStamped": StampedTwist,
    "std_msgs/msg/Float32MultiArray": FloatArray,
    "std_msgs/msg/Float64MultiArray": FloatArray,
    "std_msgs/msg/Int32MultiArray": Array,
    "std_msgs/msg/UInt8MultiArray": Array,
}
