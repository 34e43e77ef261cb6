"""The columns of a FromListConnector or a FromFileConnector, by name."""

from collections.abc import Iterable
from pathlib import Path
from typing import Any

import numpy as np
from pyNN import connectors, errors
from pyNN.recording import files

from .connection_file import NAMES, parsed
from .simulator import Floats


def rows_of(connector: Any, shape: tuple[int, int], shared: Iterable[str]) -> dict[str, Floats] | None:
    """Always "i" and "j", and perhaps "weight", "delay" and those in `shared`. None for another connector."""
    if type(connector).connect is connectors.FromFileConnector.connect:
        names, rows = _read(connector)
    elif type(connector).connect is connectors.FromListConnector.connect:
        names, rows = list(connector.column_names), connector.conn_list
    else:
        return None
    spelling = {name.lower(): name for name in (*NAMES, *shared)}
    for name in names or ():
        if name.lower() not in spelling:
            raise ValueError(
                f"{name} is not a valid parameter for a column, as {list(spelling.values())} are"
            )
    rows = np.atleast_2d(np.array(rows, float))
    if rows.size == 0:
        return {"i": np.empty(0), "j": np.empty(0)}
    if names is None:
        names = ["weight", "delay"] if rows.shape[1] > 2 else []
    names = [spelling[name.lower()] for name in names]
    if "i" not in names and "j" not in names:
        names = ["i", "j", *names]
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
        return parsed(Path(file.name).read_text(encoding="utf-8-sig"))
    if isinstance(file, files.BaseFile):
        names = file.get_metadata().get("columns")
        return None if names is None else list(names), file.read()
    if file.seekable():
        file.seek(0)
    text = file.read()
    return parsed(text.decode("utf-8-sig") if isinstance(text, bytes) else text)
