"""The columns of a FromListConnector or a FromFileConnector, by name."""

import re
import warnings
from pathlib import Path
from typing import Any

import numpy as np
from pyNN import connectors, errors
from pyNN.recording import files

from .simulator import Floats

_NAMES = ("i", "j", "weight", "delay")
_SYNONYMS = {"source": "i", "target": "j", "pre": "i", "post": "j", "weights": "weight", "delays": "delay"}


def rows_of(connector: Any, shape: tuple[int, int]) -> dict[str, Floats] | None:
    """Always "i" and "j", and perhaps "weight" and "delay". None for another connector."""
    if type(connector).connect is connectors.FromFileConnector.connect:
        names, rows = _read(connector)
    elif type(connector).connect is connectors.FromListConnector.connect:
        names, rows = list(connector.column_names), connector.conn_list
    else:
        return None
    rows = np.atleast_2d(np.array(rows, float))
    if rows.size == 0:
        return {"i": np.empty(0), "j": np.empty(0)}
    if names is None:
        names = ["weight", "delay"] if rows.shape[1] > 2 else []
    if "i" not in names and "j" not in names:
        names = ["i", "j", *names]
    for name in names:
        if name not in _NAMES:
            raise ValueError(f"{name} is not a valid parameter for a list's column, as weight and delay are")
    columns = dict(zip(names, rows.T))
    if not (len(columns) == len(names) == rows.shape[1] and {"i", "j"} <= columns.keys()):
        raise ValueError(f"the connections have {rows.shape[1]} columns, which cannot be {names}")
    for name, end, size in zip("ij", ("source", "target"), shape):
        index = columns[name]
        if (wrong := np.flatnonzero(~((index >= 0) & (index < size) & (index == np.floor(index))))).size:
            raise errors.ConnectionError(
                f"{end} index out of range in row {wrong[0]}: {index[wrong[0]]:g}, for {size} cells"
            )
    return columns


def _read(connector: Any) -> tuple[list[str] | None, Any]:
    """Anew for each projection."""
    file = connector.file
    if connector.distributed:  # there is one process, of rank 0
        file = type(file)(f"{file.name}.0", file.mode)
    if isinstance(file, files.StandardTextFile):
        return _parsed(Path(file.name).read_text(encoding="utf-8-sig"))
    if isinstance(file, files.BaseFile):
        names = file.get_metadata().get("columns")
        return None if names is None else list(names), file.read()
    if file.seekable():
        file.seek(0)
    text = file.read()
    return _parsed(text.decode("utf-8-sig") if isinstance(text, bytes) else text)


def _parsed(text: str) -> tuple[list[str] | None, Floats]:
    """The header is PyNN's `# columns = [...]`, or a line of names such as numpy.savetxt writes."""
    lines = [line for line in text.splitlines() if line.strip()]
    names, body = None, 0
    while body < len(lines) and not re.match(r"\s*[-+.\d]", lines[body]):
        line = lines[body]
        words = [_SYNONYMS.get(word.lower(), word.lower()) for word in re.findall(r"\w+", line)]
        if re.match(r"\s*#\s*columns\s*=", line):
            names = words[1:]
        elif not line.lstrip().startswith("#") or (names is None and len({*words} & {*_NAMES}) > 1):
            names = words
        body += 1
    has_commas = body < len(lines) and "," in lines[body].partition("#")[0]
    with warnings.catch_warnings(action="ignore"):  # that a file without rows is empty
        return names, np.loadtxt(lines[body:], delimiter="," if has_commas else None, ndmin=2)
