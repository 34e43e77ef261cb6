"""Checked reading of a table of the node's file."""

import difflib
from collections.abc import Collection
from typing import Any, NoReturn

import numpy as np
from numpy.typing import NDArray

from .._core import InputError

Vector = NDArray[np.float64]


class Table:
    def __init__(self, entries: object, where: str) -> None:
        self.where = where
        if not isinstance(entries, dict):
            self.fail(f"it must be a table, not {entries!r}")
        self._entries: dict[str, Any] = entries
        self._asked: set[str] = set()

    def fail(self, cause: str) -> NoReturn:
        raise InputError(f"{self.where}: {cause}")

    def has(self, key: str) -> bool:
        self._asked.add(key)
        return key in self._entries

    def get(self, key: str, default: Any = None) -> Any:
        """Without a default, the key must be there."""
        if not self.has(key) and default is None:
            self.fail(f'missing key "{key}"')
        return self._entries.get(key, default)

    def text(self, key: str, default: str | None = None, among: Collection[str] | None = None) -> str:
        value = self.get(key, default)
        if not isinstance(value, str):
            self.fail(f"{key} must be text, not {value!r}")
        self._check_among(key, value, among)
        return value

    def names(
        self, key: str, default: list[str] | None = None, among: Collection[str] | None = None
    ) -> list[str]:
        names = self.get(key, default)
        if not (isinstance(names, list) and names and all(isinstance(name, str) for name in names)):
            self.fail(f"{key} must be a list of names, not {names!r}")
        if len(set(names)) < len(names):
            self.fail(f"{key} has a name twice")
        for name in names:
            self._check_among(key, name, among)
        return names

    def number(self, key: str, default: float | None, least: float, most: float) -> float:
        value = self.get(key, default)
        if type(value) not in (int, float) or not least <= value <= most:
            self.fail(f"{key} must be a number from {least} to {most}, not {value!r}")
        return float(value)

    def numbers(self, key: str, count: int, default: float | None = None, finite: bool = True) -> Vector:
        """One number stands for `count` of them."""
        value = self.get(key, default)
        values = value if isinstance(value, list) else [value] * count
        if not _is_row(values, count, finite):
            self.fail(f"{key} must be a number or a list of {count}, not {value!r}")
        return np.array(values, float)

    def rows(self, key: str) -> Vector:
        rows = self.get(key)
        width = len(rows[0]) if isinstance(rows, list) and rows and isinstance(rows[0], list) else 0
        if not (width and all(_is_row(row, width, True) for row in rows)):
            self.fail(f"{key} must be a list of rows of numbers, all of one length")
        return np.array(rows, float)

    def table(self, key: str) -> "Table":
        return Table(self.get(key, {}), f"{self.where}: {key}")

    def tables(self, key: str) -> list["Table"]:
        tables = self.get(key, [])
        if not isinstance(tables, list):
            self.fail(f"write each {key} under [[{key}]]")
        return [Table(each, f"{self.where}: {key} {number}") for number, each in enumerate(tables, 1)]

    def refuse_other_keys(self) -> None:
        """Than those that have been asked for."""
        for key in sorted(self._entries.keys() - self._asked):
            meant = difflib.get_close_matches(key, self._asked, 1)
            hint = f'did you mean "{meant[0]}"?' if meant else f"it takes {', '.join(sorted(self._asked))}"
            self.fail(f'unknown key "{key}"; {hint}')

    def _check_among(self, key: str, name: str, among: Collection[str] | None) -> None:
        if among is not None and name not in among:
            self.fail(f'{key} cannot be "{name}"; the choices are: {", ".join(among) or "none"}')


def _is_row(values: object, count: int, finite: bool) -> bool:
    if not (isinstance(values, list) and len(values) == count):
        return False
    largest = np.finfo(float).max if finite else np.inf
    return all(type(value) in (int, float) and abs(value) <= float(largest) for value in values)
