"""Writes a model's tables as files, and traces the loader's refusals back to the calls that made them."""

import bisect
import linecache
import os
import re
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any, BinaryIO

import tomli_w
from numpy.lib.format import write_array_header_1_0

from . import _core
from ._core import InputError
from ._matrices import MOST_NUMBERS_IN_TEXT, Matrix
from ._neuron_values import SpikeTicks, Values
from .rules import Synapses

_ROWS_AT_ONCE = 100_000


class Table(dict[str, Any]):
    """A table of the model file, which knows the line of the script that made it."""

    def __init__(self, kind: str, keys: dict[str, Any]) -> None:
        super().__init__(keys)
        self.kind = kind
        frame = sys._getframe()
        while frame.f_back and frame.f_globals.get("__name__", "").partition(".")[0] in ("myelin", "pyNN"):
            frame = frame.f_back
        self._file, self._line = frame.f_code.co_filename, frame.f_lineno

    def blamed_for(self, cause: str) -> InputError:
        names = "".join(
            f' "{self[key]}"' if key == "name" else f' {key} "{_shortened(self[key])}"'
            for key in ("name", "from", "to", "of")
            if isinstance(self.get(key), str)
        )
        source = linecache.getline(self._file, self._line).strip()
        return InputError(f"{self._file}:{self._line}: {self.kind}{names}: {cause}\n    {source}".rstrip())


class ModelFiles:
    """NAME.toml, NAME-projection-N.csv for each listed projection, and NAME-arrays.npy for many values."""

    def __init__(self, root: Table, file: Path) -> None:
        self._root, self._file = root, file
        # No two models' names give the same prefix.
        self._prefix = f"{file.stem}-" if file.suffix == ".toml" else f"{file.name}."
        self._in_binary = _count_numbers(root) > MOST_NUMBERS_IN_TEXT
        self._arrays: list[Values] = []
        self._numbers = 0
        self._lists: dict[str, Table] = {}  # by the name of their file
        self._read: set[Path] = set()  # the files that the model names itself
        self._texts: list[str] = []
        self._tables: list[Table] = []
        self._last_lines: list[int] = []
        self._add(root, [], 0)

    def write(self) -> None:
        """All files or none: a list that is cut short, or among earlier ones, is a valid, other network."""
        names = [*self._lists, *([self._arrays_name()] if self._arrays else [])]
        for name in names:
            if (other := self._file.with_name(name)).resolve() in self._read:
                raise InputError(f"saving as {self._file} would replace {other}, which this model reads")
        text = "".join(self._texts).encode()
        if not names:
            _write_in_place(self._file, text)
            return
        with tempfile.TemporaryDirectory(prefix="model.partial-", dir=self._file.parent) as scratch:
            for name in names:
                with Path(scratch, name).open("wb") as out:
                    if name in self._lists:
                        _write_list(out, self._lists[name]["connect"])
                    else:
                        self._write_arrays(out)
            _write_in_place(self._file, text)
            for name in names:
                Path(scratch, name).replace(self._file.with_name(name))

    def traced(self, error: InputError) -> InputError:
        """The same refusal, with the script's call in place of a line that the user never wrote."""
        folder = re.escape(f"{self._file.parent}/")
        place = re.match(rf"{folder}([^:/]+):(?:(\d+):[\d:]*)? (.*)", str(error), re.DOTALL)
        if not place:
            return error
        name, line, cause = place[1], int(place[2] or 0), place[3]
        if name in self._lists:
            return self._lists[name].blamed_for(f"{cause}, in synapse {line - 2}")
        if not line:  # its size is all that can be wrong with the whole file
            return self._root.blamed_for(
                f"without arrays and listed() synapses, it is {cause.partition(';')[0]}"
            )
        cause = re.sub(r"has no \[\[(?:module\.)?(\w+)\]\]$", r"has no \1", cause)
        table = self._tables[bisect.bisect_left(self._last_lines, line)]
        if index := re.search(r", at index (\d+) of the array$", cause):
            # In pairs of a neuron and a tick, the neuron comes just before.
            spikes = table.get("params", {}).get("spike_ticks")
            neuron = int(spikes.numbers[int(index[1]) - 1] if isinstance(spikes, SpikeTicks) else index[1])
            cause = cause if isinstance(spikes, dict) else f"{cause[: index.start()]}, for neuron {neuron}"
        return table.blamed_for(cause)

    def _arrays_name(self) -> str:
        return f"{self._prefix}arrays.npy"

    def _write_arrays(self, out: BinaryIO) -> None:
        write_array_header_1_0(out, {"descr": "<f8", "fortran_order": False, "shape": (self._numbers,)})
        out.writelines(each.numbers.data for each in self._arrays)

    def _add(self, table: Table, path: list[str], index: int) -> None:
        inner = {key: value for key, value in table.items() if _is_tables(value)}
        keys = {key: self._written(value) for key, value in table.items() if key not in inner}
        if isinstance(keys.get("connect"), Synapses):
            name = f"{self._prefix}projection-{index}.csv"
            self._lists[name], keys["connect"] = table, {"file": name}
        for key in reversed(path):
            keys = {key: keys}
        try:
            text = tomli_w.dumps(keys)
        except TypeError as error:
            raise table.blamed_for(
                str(error).replace("is not TOML serializable", "has no place in a model")
            ) from None
        if path:
            header = f"[{'.'.join(path)}]"
            text = f"\n[{header}]\n" + text.removeprefix(header + "\n")
        self._texts.append(text)
        self._tables.append(table)
        self._last_lines.append(sum(self._last_lines[-1:]) + text.count("\n"))
        for key, tables in inner.items():
            for place, each in enumerate(tables):
                self._add(each, [*path, key], place)

    def _written(self, value: Any) -> Any:
        if isinstance(value, dict):
            if isinstance(value.get("file"), str):
                self._read.add((self._file.parent / value["file"]).resolve())
            return {key: self._written(each) for key, each in value.items()}
        if isinstance(value, list) and len(value) == 2:  # a distribution's
            return [self._written(each) for each in value]
        if not isinstance(value, Values):
            return value
        if not self._in_binary and not (
            isinstance(value, Matrix) and value.numbers.size > MOST_NUMBERS_IN_TEXT
        ):
            return value.as_text()
        start, self._numbers = self._numbers, self._numbers + len(value.numbers)
        self._arrays.append(value)
        return {"file": self._arrays_name(), "range": [start, self._numbers]}


def _shortened(group: str) -> str:
    """A scattered group may list many thousands of cells."""
    return re.sub(r"(\[\[(?:\d+ ){8})[\d ]+ (\d+\]\])$", r"\1... \2", group)


def _is_tables(value: object) -> bool:
    return isinstance(value, list) and bool(value) and isinstance(value[0], Table)


def _count_numbers(root: Table) -> int:
    """In the model's arrays. A neuron's list of spikes counts as one more."""
    return sum(
        len(value.numbers) + (value.neurons if isinstance(value, SpikeTicks) else 0)
        for module in root.get("module", [])
        for population in module.get("population", [])
        for key in ("params", "initial")
        for value in population.get(key, {}).values()
        if isinstance(value, Values)
    )


def _write_list(out: BinaryIO, synapses: Synapses) -> None:
    columns = synapses.source, synapses.target, synapses.weight, synapses.delay
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as threads:
        out.write(b"source,target,weight,delay\n")
        starts = range(0, len(synapses), _ROWS_AT_ONCE)
        pieces = ([column[start : start + _ROWS_AT_ONCE] for column in columns] for start in starts)
        out.writelines(threads.map(_core.synapse_lines, pieces))


def _write_in_place(file: Path, text: bytes) -> None:
    """A rename would miss whoever has the file open. If this fails, the file is put back as it was."""
    if file.exists() and not file.is_file():  # such as a pipe
        file.write_bytes(text)
        return
    earlier = file.read_bytes() if file.exists() else None
    try:
        _overwrite(file, text)
    except BaseException:
        with suppress(OSError):  # it gets as far as the failed write did
            if earlier is None:
                file.resolve().unlink()
            else:
                _overwrite(file, earlier)
        raise


def _overwrite(file: Path, text: bytes) -> None:
    """Truncates last, since a full disk might not give the room back."""
    with open(os.open(file, os.O_WRONLY | os.O_CREAT, 0o666), "wb") as out:
        out.write(text)
        out.truncate()
