"""Starts, stops and checks runs, through the `myelin` program that comes with the package."""

import atexit
import contextlib
import json
import os
import re
import subprocess
import tempfile
import time
import warnings
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, Literal, Self, TypedDict, Unpack, cast

import numpy as np

from . import _core
from ._core import InputError, RunError
from ._links import close_all, links_to
from .connection import Connection, finish_supplied, goes_on
from .model import Group, Model, model_file

PROGRAM = Path(__file__).parent / "bin" / "myelin"

FilePath = str | os.PathLike[str]
Nodes = str | Sequence[str]

_BAD_INPUT = 2
_LAST_WORDS_BYTES = 8192
_TOLD_STATUS = re.compile(r"myelin ends with status (\d+)\n")
_STOPPED = re.compile(r"stopped at saved tick \d+\n")
_UNHEARD = "ended without an answer from the nodes"
_FAILED = "myelin: the run failed with"
_STEPS_NOT_SAVED = re.compile(r"the stop could not save the steps.*")


class MachineOptions(TypedDict, total=False):
    nodes: int
    cluster: FilePath
    threads: int
    copies: Literal[1, 2]
    even: bool
    split: int | str
    link_delay: float | str
    link_loss: float


class CheckOptions(MachineOptions, total=False):
    round_trip: float


class LaunchOptions(MachineOptions, total=False):
    wait: bool  # for a cluster's nodes, if other runs have them
    name: str


class RunOptions(LaunchOptions, total=False):
    pace: bool | Literal["lockstep"]
    lead: float
    seed: int
    rover: bool
    first_tick: int
    snapshot_at: int | Sequence[int]
    no_default_snapshots: bool
    archive: FilePath
    archive_replicated: bool
    keep: float


class ForkOptions(RunOptions, total=False):
    silence: Sequence[tuple[Group, int] | tuple[Group, int, int]]  # from a tick, and until one
    set: Sequence[tuple[Group, float, Mapping[str, float]]]
    set_projection: Sequence[tuple[int, float, Mapping[str, float]]]
    reset: int | Sequence[int]
    interventions: bool  # in every module, whatever the model declares
    model: Model | FilePath  # an edited one


class Job:
    """A run in the background. Leaving a `with` block waits for it.

    It stops the run instead after an exception, or if in lock-step its input ends early.
    """

    def __init__(self, out: Path, arguments: list[str]) -> None:
        self.path = out
        self._owner = os.getpid()
        self._stopped = False
        self._reported = False  # how it ended
        self._stop_failed = False
        self._connections: list[Connection] = []  # so that none is freed with samples on their way
        with tempfile.TemporaryFile() as log:
            # In a session of its own: it would take Ctrl-C followed by stop() as an order to quit at once.
            self._process = subprocess.Popen(
                _command(arguments),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
            self._log = os.dup(log.fileno())
        self._last_words = ""
        _running[self] = True

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _kind: object, error: BaseException | None, _trace: object) -> None:
        try:
            if error is not None:
                for links in links_to(self.path):  # the stop would refuse the input that is on its way
                    links.flush_beside(error)
            elif self._owner == os.getpid() and not self._stop_failed and self._can_finish():
                self.wait()
        except BaseException:
            self._stop_or_warn()
            raise
        if error is None:
            self.stop()
        else:
            self._stop_or_warn()

    def connect(self) -> Connection:
        connection = Connection(self.path)
        if connection.info.lockstep:
            self._connections.append(connection)
        return connection

    def done(self) -> bool:
        return self._own_process().poll() is not None

    def wait(self, timeout: float | None = None) -> None:
        """Until every tick is saved. Raises TimeoutError, InputError or RunError."""
        try:
            status = self._reap(timeout)
        except subprocess.TimeoutExpired:
            raise TimeoutError(f"the run is still going after {timeout} s") from None
        if not self._stopped:
            self._reported = True
            _raise_for(status, self._last_words)

    def stop(self) -> None:
        """Ends the run at a saved tick, from which `resume` can go on. Raises RunError if that fails."""
        if self._owner != os.getpid():
            return  # a forked child leaves its parent's run alone
        if not self.done():
            self._stopped = True
            self._process.terminate()
        self._reap(None)
        _update_connections(self.path)
        if not self._reported and (shortfall := _STEPS_NOT_SAVED.search(self._last_words)):
            self._reported = self._stop_failed = True
            raise RunError(shortfall[0])
        if not self._reported and self._may_go_on():
            self._reported = self._stop_failed = True
            last_line = _TOLD_STATUS.sub("", self._last_words).strip().rpartition("\n")[2]
            raise RunError(
                f"the cluster has not confirmed the stop, and may keep this run until "
                f"`myelin stop {self.path}` reaches it. The command's last line: {last_line}"
            )

    def _stop_or_warn(self) -> None:
        """Where an error would hide another, or keep other jobs from being stopped."""
        try:
            self.stop()
        except RunError as error:
            warnings.warn(str(error), RuntimeWarning, stacklevel=3)

    def _may_go_on(self) -> bool:
        """A cluster's nodes outlive the command."""
        told = _TOLD_STATUS.findall(self._last_words)
        killed = not told and not self._stopped
        gave_up = (
            told == ["1"] and "\nmyelin: " in "\n" + self._last_words and _FAILED not in self._last_words
        )
        return (killed or gave_up or _UNHEARD in self._last_words) and _manifest(self.path).get(
            "local"
        ) is False

    def _own_process(self) -> subprocess.Popen[bytes]:
        if self._owner != os.getpid():
            raise RunError("only the process that started a run can wait for its job")
        return self._process

    def _can_finish(self) -> bool:
        try:
            return self.done() or finish_supplied(self.path)
        except (InputError, RunError):
            if _core.holds_run(self.path) and not self.done():
                raise
            return True  # the command says better what went wrong

    def _reap(self, timeout: float | None) -> int:
        status = self._own_process().wait(timeout)
        if _running.pop(self, False):
            start = max(0, os.fstat(self._log).st_size - _LAST_WORDS_BYTES)
            self._last_words = os.pread(self._log, _LAST_WORDS_BYTES, start).decode(errors="replace")
            os.close(self._log)
        return status


def check(model: Model | FilePath, **options: Unpack[CheckOptions]) -> str:
    """What `myelin check` prints. Raises InputError for a bad model."""
    with model_file(model) as file:
        command = _command(["check", str(file), *_flags(options)])
        result = subprocess.run(command, capture_output=True, text=True, errors="replace", check=False)
        _raise_for(result.returncode, result.stderr)
    return result.stdout


def start(model: Model | FilePath, out: FilePath, ticks: int, **options: Unpack[RunOptions]) -> Job:
    """Starts a run, and returns as soon as it can be connected to."""
    folder = Path(out).absolute()
    with model_file(model) as file:
        return _begin(folder, ["run", str(file), *_flags({"out": folder, "ticks": ticks, **options})])


def run(model: Model | FilePath, out: FilePath, ticks: int, **options: Unpack[RunOptions]) -> Path:
    """Runs a model until every tick is saved, and returns the run's folder."""
    return _to_its_end(start(model, out, ticks, **options))


def replay(
    source: FilePath,
    out: FilePath,
    ticks: int | None = None,
    *,
    probe: str | Sequence[str | tuple[Group, str]] = (),
    **options: Unpack[LaunchOptions],
) -> Path:
    """Runs the same model on the logged inputs, unpaced.

    Each `probe` is "GROUP:VARIABLE", or a pair of those in a list. They come after the model's own.
    """
    folder = Path(out).absolute()
    flags = _flags({"out": folder, "ticks": ticks, **options})
    for each in [probe] if isinstance(probe, str) else probe:
        flags.append(f"--probe={each if isinstance(each, str) else ':'.join(map(str, each))}")
    return _to_its_end(Job(folder, ["replay", str(Path(source).absolute()), *flags]))


def start_resume(run: FilePath, ticks: int | None = None, *, without: Nodes = (), wait: bool = False) -> Job:
    """Resumes a run, and returns as soon as a connection finds it going on."""
    folder = Path(run).absolute()

    def ready() -> bool:
        try:
            return goes_on(folder)
        except (InputError, RunError):
            return False  # its nodes are starting, or the command will say what is wrong

    flags = _flags({"ticks": ticks, "without": without, "wait": wait})
    return _once(ready, Job(folder, ["resume", str(folder), *flags]), pause=0.02)


def resume(run: FilePath, ticks: int | None = None, *, without: Nodes = (), wait: bool = False) -> Path:
    """Goes on from the last saved tick, up to `ticks` in all. The nodes `without` are gone for good."""
    folder = Path(run).absolute()
    flags = _flags({"ticks": ticks, "without": without, "wait": wait})
    return _to_its_end(Job(folder, ["resume", str(folder), *flags]))


def stop(run: FilePath, *, without: Nodes = ()) -> None:
    """Ends any run at a saved tick, also a halted one. It warns if that may leave saved ticks out."""
    command = _command(["stop", str(Path(run).absolute()), *_flags({"without": without})])
    result = subprocess.run(command, capture_output=True, text=True, errors="replace", check=False)
    _raise_for(result.returncode, result.stderr)
    _update_connections(Path(run))
    if caveat := _STOPPED.split(_TOLD_STATUS.sub("", result.stderr))[-1].strip():
        warnings.warn(caveat, RuntimeWarning, stacklevel=2)


def _update_connections(run: Path) -> None:
    """After a stop. Those to a paced run would go on by their clocks until its next status."""
    for links in links_to(run):
        if links.folder.describe()["paced"]:
            with contextlib.suppress(RunError):  # another thread may close it
                links.newest().catch_up()


def start_fork(run: FilePath, out: FilePath, at: int, ticks: int, **options: Unpack[ForkOptions]) -> Job:
    """Starts a fork, and returns as soon as it can be connected to."""
    folder = Path(out).absolute()
    model = options.pop("model", None)
    with contextlib.nullcontext() if model is None else model_file(model) as file:
        flags = _flags({"out": folder, "at": at, "ticks": ticks, "model": file, **options})
        return _begin(folder, ["fork", str(Path(run).absolute()), *flags])


def fork(run: FilePath, out: FilePath, at: int, ticks: int, **options: Unpack[ForkOptions]) -> Path:
    """A new run that is `run` before tick `at`, and goes on from there up to `ticks` in all."""
    return _to_its_end(start_fork(run, out, at, ticks, **options))


def _command(arguments: list[str]) -> list[str]:
    """A script that is killed, or a pool's worker, runs no exit handlers, so the program watches it."""
    return [str(PROGRAM), f"--end-with={os.getpid()}", "--tell-status", *arguments]


def _to_its_end(job: Job) -> Path:
    """In lock-step too, where another program takes the steps."""
    with job:
        job.wait()
    return job.path


def _begin(folder: Path, arguments: list[str]) -> Job:
    earlier = _manifest(folder).get("id")
    job = Job(folder, arguments)

    def ready() -> bool:
        """Another command may have been given the same folder at the same time."""
        manifest = _manifest(folder)
        maker = manifest.get("options", {}).get("made_by_pid")
        return manifest.get("id") != earlier and maker == str(job._process.pid)

    return _once(ready, job, pause=0.002)


def _manifest(folder: Path) -> dict[str, Any]:
    try:
        return dict(json.loads((folder / "run.json").read_bytes()))
    except (OSError, ValueError, TypeError):
        return {}


def _once(ready: Callable[[], bool], job: Job, pause: float) -> Job:
    try:
        while not job.done() and not ready():
            time.sleep(pause)
        if job.done():
            job.wait()
    except BaseException:
        job._stop_or_warn()
        raise
    return job


def _fields(intervention: object) -> Iterator[str]:
    if not isinstance(intervention, tuple | list):
        raise InputError(f"silence and set take a list of tuples (group, tick, ...), not of {intervention!r}")
    for field in intervention:
        if isinstance(field, Mapping):
            yield from (f"{name}={str(value).lower()}" for name, value in field.items())
        elif field is not None:
            yield str(field)


def _flags(options: Mapping[str, object]) -> list[str]:
    flags = []
    for name, value in options.items():
        if value is None:
            continue
        if name in ("rover", "even", "wait", "no_default_snapshots", "interventions"):
            flags += [f"--{name}"] if value else []
        elif name == "archive_replicated":
            flags += ["--archive-replicated"] if value else []
        elif name in ("snapshot_at", "reset"):
            flags += [f"--{name.replace('_', '-')}={tick}" for tick in np.ravel(np.asarray(value))]
        elif name == "without":
            flags += [f"--without={node}" for node in np.ravel(np.asarray(value))]
        elif name in ("silence", "set", "set_projection"):
            option = name.replace("_", "-")
            flags += [f"--{option}={','.join(_fields(each))}" for each in cast(Sequence[object], value)]
        elif name == "pace" and isinstance(value, bool):
            flags += ["--pace", "on" if value else "off"]
        else:
            flags.append(f"--{name.replace('_', '-')}={value}")
    return flags


def _raise_for(status: int, errors: str) -> None:
    told = _TOLD_STATUS.findall(errors)
    errors = _TOLD_STATUS.sub("", errors)
    # Every status reads as 0 in a process that ignores SIGCHLD.
    if status == 0 and not told:
        raise RunError("myelin was killed, or crashed")
    status = status or int(told[-1])
    if status == 0:
        return
    message = ("\n" + errors).rpartition("\nmyelin: ")[2].strip() or f"myelin ended with status {status}"
    raise (InputError if status == _BAD_INPUT else RunError)(message)


_running: dict[Job, bool] = {}


@atexit.register
def _stop_all() -> None:
    """So that a script leaves no nodes behind."""
    try:
        close_all()  # a stop would refuse the input that is on its way
    finally:
        for job in list(_running):
            job._stop_or_warn()
