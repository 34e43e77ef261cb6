"""Writes a run as an NWB file, in bounded memory: pynwb lays the file out, and the data is streamed in."""

import io
import json
import os
import tempfile
import threading
import uuid
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import datetime
from itertools import islice
from pathlib import Path
from typing import Any

import h5py
import numpy as np
import pynwb
from hdmf.common import VectorData, VectorIndex
from numpy.typing import DTypeLike, NDArray

from ._by_neuron import Ints, Window, times_by_unit
from ._core import VERSION, InputError
from .connection import Connection, Modules
from .records import Input, Lesion, ProbeInfo, SensorInfo, ValueBatch

_TICKS_PER_S = 1000.0
_CHUNK_VALUES = 16_384

_Rows = tuple[str, NDArray[Any]]  # for the end of the dataset of that name


def write(
    run: Connection,
    path: str | os.PathLike[str],
    modules: Modules = None,
    start: int = 0,
    stop: int | None = None,
    **metadata: Any,
) -> None:
    """Writes the saved ticks [start, stop). `metadata` goes to pynwb.NWBFile.

    An earlier file of that name is replaced only once the new one is whole.
    """
    target = Path(path).resolve()
    if run.owns(target):
        raise InputError(f"{path} is one of the run's own files")
    if not target.parent.is_dir() or (target.exists() and not target.is_file()):
        raise InputError(f"cannot write {path}: it must be a regular file in a folder that exists")
    window = Window.of(run, modules, start, stop)
    counts = window.counts()
    with tempfile.TemporaryDirectory(prefix=f"{target.name}.partial-", dir=target.parent) as scratch:
        partial = Path(scratch) / "run.nwb"
        # A signal's handler would raise inside HDF5's writes, which lose that. Handlers run on this thread.
        given_up = threading.Event()
        with ThreadPoolExecutor(1) as aside:
            try:
                aside.submit(_write_file, partial, window, counts, metadata, given_up).result()
            finally:
                given_up.set()
        partial.replace(target)
    folder = os.open(target.parent, os.O_RDONLY)
    try:
        os.fsync(folder)
    finally:
        os.close(folder)


def _write_file(
    path: Path, window: Window, counts: Ints, metadata: dict[str, Any], given_up: threading.Event
) -> None:
    with _Disk(path, "w+") as disk:
        with disk.hdf5("w") as file, pynwb.NWBHDF5IO(file=file, mode="w") as writer:
            writer.write(_layout(window, counts, metadata))
        with disk.hdf5("r+") as file:
            for name, rows in _contents(file, window, counts, path.parent):
                if given_up.is_set():
                    return
                _append(file[name], rows)
                disk.raise_failure()
        os.fsync(disk.fileno())


class _Disk(io.FileIO):
    """A file that keeps its errors from HDF5, and raises them itself.

    HDF5 also writes while an object is freed, where h5py can only print an error. And it may crash after one.
    """

    _failure: OSError | None = None

    @contextmanager
    def hdf5(self, mode: str) -> Iterator[h5py.File]:
        try:
            with h5py.File(self, mode) as file:
                yield file
        finally:
            self.raise_failure()

    def raise_failure(self) -> None:
        if self._failure:
            raise self._failure

    def write(self, data: Any, /) -> int:
        rest = memoryview(data)
        with self._noting_failure():
            while rest:
                rest = rest[super().write(rest) :]
        return len(data)

    def truncate(self, size: int | None = None, /) -> int:
        with self._noting_failure():
            super().truncate(size)
        return size or 0

    @contextmanager
    def _noting_failure(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            self._failure = self._failure or error.with_traceback(None)  # its frames hold HDF5's buffers


def _start_time(run: Connection) -> datetime:
    if run.info.started:
        return run.info.started
    # The nearest that a run of version 0.1.0 has is the first line of its log.
    try:
        with (run.path / "run.log").open(errors="replace") as log:
            return datetime.fromisoformat(log.readline().partition(" ")[0])
    except (OSError, ValueError):
        raise InputError(f"{run.path} does not say when it started: pass session_start_time") from None


def _accepted(window: Window, sensor: SensorInfo) -> Iterator[Input]:
    return (
        sample
        for sample in window.run.inputs(window.start, window.stop)
        if (sample.sensor, sample.status) == (sensor.name, "accepted")
    )


def _layout(window: Window, counts: Ints, metadata: dict[str, Any]) -> pynwb.NWBFile:
    run, info = window.run, window.run.info
    description = f"Ticks {window.start} to {window.stop} of a simulation with seed {info.seed}"
    if fork := info.fork:
        description += f", forked from {fork.parent or 'another'} at tick {fork.tick} with seed {fork.seed}"
    defaults = {
        "session_description": description,
        "identifier": f"myelin-{info.id:016x}-{window.start}-{window.stop}-{uuid.uuid4()}",
        "session_start_time": metadata.get("session_start_time") or _start_time(run),
        "was_generated_by": [["myelin", VERSION]],
    }
    file = pynwb.NWBFile(**{**defaults, **metadata})
    if info.fork:
        facts = json.dumps(info.fork.annotations())
        file.add_scratch(facts, name="fork", description="The run that this one was forked from, as JSON")
    if len(counts):
        file.units = _units(window, counts)
    if acting := list(window.clipped(run.lesions())):
        file.add_time_intervals(_lesions(acting))
    for series in _sampled_series(window):
        file.add_acquisition(series)
    for sensor in info.sensors:
        if any(map(window.takes, sensor.modules)):
            file.add_stimulus(_sensor_series(window, sensor))
    return file


def _lesions(acting: list[tuple[Lesion, int, int]]) -> pynwb.epoch.TimeIntervals:
    lesions, starts, stops = zip(*acting)
    columns = [
        ("start_time", "the start of the first silent tick", np.array(starts) / _TICKS_PER_S),
        ("stop_time", "the end of the last that this file holds", np.array(stops) / _TICKS_PER_S),
        ("module", "the name of the module", [each.module for each in lesions]),
        ("population", "the name of the population", [each.population for each in lesions]),
        ("first_neuron", "the index within the population", [each.neurons.start for each in lesions]),
        ("neurons", "how many, from that one on", [len(each.neurons) for each in lesions]),
    ]
    return pynwb.epoch.TimeIntervals(
        name="lesions",
        description="Cells that were made to fire no spikes",
        columns=[VectorData(name=name, description=about, data=data) for name, about, data in columns],
    )


def _sensor_series(window: Window, sensor: SensorInfo) -> pynwb.TimeSeries:
    events = sensor.kind == "spikes"
    if any(len(sample.values) for sample in _accepted(window, sensor)):
        timing = {"timestamps": _growing(np.float64)}
    else:  # Neo cannot open a file with an empty list of times
        timing = {"starting_time": window.start / _TICKS_PER_S, "rate": _TICKS_PER_S}
    what = "The channels of accepted events" if events else "Accepted samples"
    return pynwb.TimeSeries(
        name=f"sensor_{sensor.name}",
        description=f"{what}, at the start of their ticks. Each acts {sensor.delay} ms later.",
        unit="n.a.",
        data=_growing(np.uint32) if events else _growing(np.float32, sensor.channels),
        **timing,
    )


def _units(window: Window, counts: Ints) -> pynwb.misc.Units:
    populations = window.populations()
    sizes = [population.size for _, population in populations]

    def names(column: str, each: list[str]) -> VectorData:
        data = np.repeat(np.array(each, object), sizes).tolist()
        return VectorData(name=column, description=f"the name of the {column}", data=data)

    neurons = np.concatenate([np.arange(size) for size in sizes])
    steps = max(module.steps for module, _ in populations)
    stamp = f"the end of the {'tick' if steps == 1 else 'step'}"
    times = VectorData(name="spike_times", description=stamp, data=_growing(np.float64))
    # Wrapped, or hdmf would narrow it to fit the times, of which there are none yet.
    ends = pynwb.H5DataIO(np.cumsum(counts).astype(np.uint64))
    span = np.tile(np.array([window.start, window.stop]) / _TICKS_PER_S, (len(counts), 1))
    observed = VectorData(name="obs_intervals", description="the ticks that this file holds", data=span)
    columns = [
        names("module", [module.name for module, _ in populations]),
        names("population", [population.name for _, population in populations]),
        VectorData(name="neuron", description="the index within the population", data=neurons),
        times,
        VectorIndex(name="spike_times_index", data=ends, target=times),
        observed,
        VectorIndex(name="obs_intervals_index", data=np.arange(1, len(counts) + 1), target=observed),
    ]
    if any(population.shape for _, population in populations):
        widths = np.repeat([each.shape[1] if each.shape else 0 for _, each in populations], sizes)
        places = np.where(widths > 0, np.divmod(neurons, np.maximum(widths, 1)), -1)
        for name, data in zip(["row", "column"], places):
            columns.append(VectorData(name=name, description="in the population's shape, or -1", data=data))
    return pynwb.misc.Units(
        name="units", id=np.arange(len(counts)), columns=columns, resolution=1 / (_TICKS_PER_S * steps)
    )


def _sampled_series(window: Window) -> Iterator[pynwb.TimeSeries]:
    info = window.run.info

    def series(
        name: str,
        description: str,
        unit: str,
        width: int,
        first_ms: float = window.start + 1,
        every_ms: float = 1,
    ) -> pynwb.TimeSeries:
        return pynwb.TimeSeries(
            name=name,
            description=description,
            unit=unit,
            data=_growing(np.float32, width),
            starting_time=first_ms / _TICKS_PER_S,
            rate=_TICKS_PER_S / every_ms,
        )

    for index, probe in enumerate(info.probes):
        if window.takes(probe.module):
            neurons = _neurons_in(probe)
            what = f"{'; '.join(probe.names)}, in" if probe.names else f"{probe.variable} of"
            about = f"{what} {neurons} of module {info.modules[probe.module].name}"
            first_ms = info.first_sample_time(index, window.start)
            yield series(f"probe_{index}", about, probe.unit, probe.columns, first_ms, probe.every)
    for actuator in info.actuators:
        if window.takes(actuator.module):
            about = f"each channel's {f'mean {actuator.variable}' if actuator.variable else 'filtered rate'}"
            yield series(f"actuator_{actuator.name}", about, actuator.unit, actuator.channels)


def _neurons_in(probe: ProbeInfo) -> str:
    if probe.ranges[-1][1] - probe.first == probe.size:
        return f"neurons {probe.first} to {probe.first + probe.size - 1}"
    return "neurons " + ", ".join(f"{a}" if a + 1 == b else f"{a} to {b - 1}" for a, b in probe.ranges)


def _growing(dtype: DTypeLike, *width: int) -> pynwb.H5DataIO:
    rows = max(1, _CHUNK_VALUES // max(width, default=1))
    return pynwb.H5DataIO(np.empty((0, *width), dtype), maxshape=(None, *width), chunks=(rows, *width))


def _contents(file: h5py.File, window: Window, counts: Ints, scratch: Path) -> Iterator[_Rows]:
    run, ticks = window.run, (window.modules, window.start, window.stop)
    for piece in times_by_unit(window, counts, scratch):
        yield "units/spike_times", piece / _TICKS_PER_S
    yield from _values([f"probe_{index}" for index in range(len(run.info.probes))], run.probes(*ticks))
    yield from _values([f"actuator_{each.name}" for each in run.info.actuators], run.actuators(*ticks))
    for sensor in run.info.sensors:
        series = f"stimulus/presentation/sensor_{sensor.name}"
        data, times = f"{series}/data", f"{series}/timestamps"
        if times not in file:  # it is left out, or was quiet
            continue
        samples = _accepted(window, sensor)
        if sensor.kind == "spikes":
            for sample in samples:
                yield data, sample.values
                yield times, np.full(len(sample.values), sample.tick / _TICKS_PER_S)
            continue
        while some := list(islice(samples, file[data].chunks[0])):
            yield data, np.stack([sample.values for sample in some])
            yield times, np.array([sample.tick for sample in some]) / _TICKS_PER_S


def _values(names: list[str], batches: Iterable[ValueBatch]) -> Iterator[_Rows]:
    for batch in batches:
        for index, values in batch.values.items():
            yield f"acquisition/{names[index]}/data", values


def _append(dataset: h5py.Dataset, rows: NDArray[Any]) -> None:
    if len(rows):
        dataset.resize(len(dataset) + len(rows), axis=0)
        dataset[-len(rows) :] = rows
