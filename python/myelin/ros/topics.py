"""The node's file: which topic goes with which sensor or actuator, and how their numbers are converted."""

import tomllib
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

import numpy as np

from .._core import InputError
from ..records import RunInfo
from .messages import LAYOUTS, Array, BadMessage, CommandLayout, Layout
from .table import Table, Vector

_LEAST_TIMEOUT_MS = 20
_MOST_TIMEOUT_MS = 3_600_000
_LARGEST = float(np.finfo(np.float32).max)

SomeLayout = TypeVar("SomeLayout", bound=Layout)


@dataclass(frozen=True)
class Qos:
    reliability: str
    durability: str
    depth: int


def _read_qos(parent: Table, reliability: str, depth: int) -> Qos:
    table = parent.table("qos")
    qos = Qos(
        table.text("reliability", reliability, among=("reliable", "best_effort")),
        table.text("durability", "volatile", among=("volatile", "transient_local")),
        int(table.number("depth", depth, 1, 10_000)),
    )
    table.refuse_other_keys()
    return qos


def _read_type(table: Table, layouts: dict[str, type[SomeLayout]]) -> tuple[str, type[SomeLayout]]:
    """The package may be left out."""
    full_names = {name.rpartition("/")[2]: name for name in layouts}
    name = table.text("type")
    if name not in layouts:
        name = full_names[table.text("type", among=full_names)]
    return name, layouts[name]


class _Conversion:
    """clip(scale * (weights @ values) + offset, min, max)"""

    def __init__(self, table: Table, inputs: int, outputs: int) -> None:
        self._weights = table.rows("weights") if table.has("weights") else None
        if (inputs != outputs) if self._weights is None else (self._weights.shape != (outputs, inputs)):
            table.fail(
                f"to make {outputs} values of {inputs}, it needs weights with {outputs} rows of {inputs}"
            )
        self._scale = table.numbers("scale", outputs, 1)
        self._offset = table.numbers("offset", outputs, 0)
        self._least = table.numbers("min", outputs, -np.inf, finite=False)
        self._most = table.numbers("max", outputs, np.inf, finite=False)
        if (self._least > self._most).any():
            table.fail("min is greater than max")

    def __call__(self, values: Vector) -> Vector:
        with np.errstate(all="ignore"):
            mixed = values if self._weights is None else self._weights @ values
            converted: Vector = np.minimum(
                np.maximum(self._scale * mixed + self._offset, self._least), self._most
            )
        if not (np.isfinite(values).all() and (np.abs(converted) <= _LARGEST).all()):
            raise BadMessage("a value is not finite")
        return converted


class SensorTopic:
    def __init__(self, table: Table, info: RunInfo) -> None:
        sensors = {sensor.name: sensor for sensor in info.sensors}
        self.name = table.text("name", among=sensors)
        self.topic = table.text("topic")
        self.qos = _read_qos(table, "best_effort", 5)  # which any publisher matches
        self.type, layout = _read_type(table, LAYOUTS)
        sensor = sensors[self.name]
        self.layout = layout(
            table, table.rows("weights").shape[1] if table.has("weights") else sensor.channels
        )
        self._convert = None
        if sensor.kind != "spikes":
            self._convert = _Conversion(table, self.layout.size, sensor.channels)
        elif not isinstance(self.layout, Array):
            table.fail("a sensor of spikes takes an array of the channels that fire")
        self.timeout_s = table.number("timeout", 500, _LEAST_TIMEOUT_MS, _MOST_TIMEOUT_MS) / 1000
        self.stops_robot = False
        self.quiet_sample: Vector | None = None
        if isinstance(table.get("when_quiet", "stop"), str) or sensor.kind == "spikes":
            self.stops_robot = table.text("when_quiet", "stop", among=("stop", "hold")) == "stop"
        else:
            self.quiet_sample = table.numbers("when_quiet", sensor.channels)
        # A sample with a joint older than this would replace the quiet one.
        self.usable_s = np.inf if self.quiet_sample is None else self.timeout_s
        table.refuse_other_keys()

    def sample(self, message: Any) -> Vector | None:
        """None if the message has nothing for this sensor. Raises BadMessage."""
        values = self.layout.read(message)
        if values is None or self._convert is None:
            return values
        if len(values) != self.layout.size:
            raise BadMessage(f"it has {len(values)} values, not {self.layout.size}")
        return self._convert(values)


class ActuatorTopic:
    def __init__(self, table: Table, info: RunInfo) -> None:
        channels = {actuator.name: actuator.channels for actuator in info.actuators}
        self.name = table.text("name", among=channels)
        self.topic = table.text("topic")
        self.qos = _read_qos(table, "reliable", 1)  # which any volatile subscriber matches
        writable = {name: each for name, each in LAYOUTS.items() if issubclass(each, CommandLayout)}
        self.type, layout = _read_type(table, writable)
        self.layout = layout(
            table, len(table.rows("weights")) if table.has("weights") else channels[self.name]
        )
        self.convert = _Conversion(table, channels[self.name], self.layout.size)
        self.frame = table.text("frame", "")
        self.period_ticks = 1000 / table.number("rate", 100, 1, 1000)
        self.timeout_s = table.number("timeout", 100, _LEAST_TIMEOUT_MS, _MOST_TIMEOUT_MS) / 1000
        if not (self.layout.zero_stops or table.has("safe")):
            table.fail(
                'it needs "safe", which the robot gets while the run gives no commands: '
                '0 for speeds or efforts, or "nothing" for positions'
            )
        self.safe = None if table.get("safe", 0) == "nothing" else table.numbers("safe", self.layout.size, 0)
        table.refuse_other_keys()


def read_topics(file: Path, info: RunInfo) -> tuple[list[SensorTopic], list[ActuatorTopic]]:
    """Raises InputError."""
    try:
        root = Table(tomllib.loads(file.read_text(encoding="utf-8-sig")), str(file))
    except UnicodeDecodeError:
        raise InputError(f"{file}: save it as UTF-8 text") from None
    except (OSError, tomllib.TOMLDecodeError) as error:
        raise InputError(f"{file}: {error}") from None
    sensors = [SensorTopic(table, info) for table in root.tables("sensor")]
    actuators = [ActuatorTopic(table, info) for table in root.tables("actuator")]
    root.refuse_other_keys()
    if not (sensors or actuators):
        root.fail("it has no [[sensor]] and no [[actuator]]")
    _refuse_repeats(root, (sensor.name for sensor in sensors), 'two topics feed sensor "{}"')
    _refuse_repeats(root, (actuator.topic for actuator in actuators), "two actuators publish on {}")
    return sensors, actuators


def _refuse_repeats(root: Table, names: Iterable[str], cause: str) -> None:
    seen = set()
    for name in names:
        if name in seen:
            root.fail(cause.format(name))
        seen.add(name)
