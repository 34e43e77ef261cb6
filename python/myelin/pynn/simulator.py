"""The network that a script has described so far, and its clock. PyNN finds `state` and `name` here."""

import hashlib
import weakref
from collections.abc import Callable
from typing import Any, TypeVar

import numpy as np
from numpy.typing import ArrayLike, NDArray
from pyNN import common

from ..rules import Synapses
from ..running import RunOptions

name = "Myelin"

NEVER = 2**42  # no run gets to this step

Indices = NDArray[np.int64]
Floats = NDArray[np.float64]
_Member = TypeVar("_Member")


class ID(int, common.IDMixin):
    def let_go_of_parent(self) -> None:
        """It can still be reached for as long as the script has it."""
        self.__dict__["weak_parent"] = weakref.ref(self.__dict__.pop("parent"))

    def __getattr__(self, name: str) -> Any:
        if name != "parent" or "weak_parent" not in vars(self):
            return super().__getattr__(name)
        if (parent := vars(self)["weak_parent"]()) is None:
            raise ValueError(f"cell {int(self)} was made before the last setup(), and is not in this network")
        return parent

    def __setattr__(self, name: str, value: Any) -> None:
        if name != "parent" and name in self.celltype.default_initial_values:
            raise AttributeError(f"{name} is not a parameter: use set_initial_value() or initialize()")
        super().__setattr__(name, value)


class State(common.control.BaseState):
    mpi_rank = 0
    num_processes = 1
    synapses_at: Callable[[int, int], Synapses]  # of one of the running model's projections, at a tick

    def __init__(self) -> None:
        self.clear()

    def clear(self, steps_per_ms: int = 10) -> None:
        super().__init__()
        self.steps_per_ms = steps_per_ms
        self.given_min_delay: float | None = None
        self.max_delay = 255.0
        self.options: RunOptions = {}
        self.paced = False
        self.out: str | None = None
        self.rng_seed = 0
        self.stand_ins: dict[Any, Any] = {}  # for each NativeRNG
        self.before_module_changes: list[Callable[[str], None]] = []
        self.least_delays: list[Callable[[], float | None]] = []  # one for each projection
        self.next_id = 0
        self.names: set[str] = set()  # of the populations
        self.now = 0  # in steps, like all times that are whole numbers in this package
        self.segment_counter = 0
        self._members: dict[type, list[Any]] = {}

    def all(self, kind: type[_Member]) -> list[_Member]:
        """The network's populations, projections or current sources, in the order of creation."""
        return self._members.setdefault(kind, [])

    @property
    def dt(self) -> float:
        return 1 / self.steps_per_ms

    @property
    def t(self) -> float:
        return self.now / self.steps_per_ms

    @property
    def min_delay(self) -> float:
        """Unless setup() gave it, the least in the network."""
        delays = [delay for least in self.least_delays if (delay := least())]
        return self.given_min_delay or float(min(delays, default=self.dt))

    def seed(self) -> int:
        """The model's. Changing this formula would change the noise of every script."""
        return hashed(self.rng_seed, None)

    def announce_change_of(self, module: str) -> None:
        for listener in self.before_module_changes:
            listener(module)

    def refuse_once_running(self, change: str) -> None:
        if self.t > 0:
            raise NotImplementedError(
                f"{change} between two run() calls is not supported; call reset() first"
            )


def hashed(*values: object) -> int:
    """A seed for the model file."""
    return int.from_bytes(hashlib.sha256(repr(values).encode()).digest()[:8]) >> 1


def snapped(times: ArrayLike) -> Floats:
    """Without the rounding errors of arithmetic such as 30 * 0.1."""
    return np.round(np.asarray(times, float), 6)


def in_steps(ms: ArrayLike) -> Floats:
    return snapped(np.asarray(ms, float) * state.steps_per_ms)


def in_ticks(steps: int, first_tick: int = 0) -> float:
    """As a model has it. A time that is weeks away is whole, since a double would blur its fraction."""
    tick, step = divmod(steps, state.steps_per_ms)
    return first_tick + (steps / state.steps_per_ms if step and tick < 2**31 else tick)


def is_steps(interval: float) -> bool:
    """Whether it is one time step, or several."""
    steps = in_steps(interval)
    return bool(steps >= 1 and steps % 1 == 0)


state = State()
