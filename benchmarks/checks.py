"""Decides whether a finished run's record is right, and whether its timing counts."""

import csv
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from program import BenchmarkError, Program

LEAST_ACCEPTED_SHARE = 0.998
FORBIDDEN_GAP_TICKS = 20


@dataclass(frozen=True)
class Coverage:
    """How well accepted samples cover a run's ticks."""

    share: float
    longest_gap_ticks: int

    @property
    def counts(self) -> bool:
        return self.share > LEAST_ACCEPTED_SHARE and self.longest_gap_ticks < FORBIDDEN_GAP_TICKS


def coverage(accepted: Iterable[int], ticks: int) -> Coverage:
    """`accepted` ascends."""
    count = longest = gap_from = 0
    for tick in accepted:
        if tick < ticks:
            count += 1
            longest = max(longest, tick - gap_from)
            gap_from = tick + 1
    return Coverage(count / ticks, max(longest, ticks - gap_from))


def logged_coverage(myelin: Program, run: Path, ticks: int) -> Coverage:
    """From the input log, not from the rover's own account."""
    inputs = run.with_name("inputs.csv")
    myelin.output("export", run, "inputs", "--output", inputs)
    with inputs.open(newline="") as file:
        rows = csv.DictReader(file)
        return coverage((int(row["tick"]) for row in rows if row["status"] == "accepted"), ticks)


def check_record(myelin: Program, run: Path, readers_saw: list[str], replay_options: list[object]) -> str:
    """Returns the record's digest, once the copies, the live readers and a replay all agree on it."""
    myelin.output("verify", run)
    digest = myelin.output("digest", run).strip()
    for seen in readers_saw:
        if seen != digest:
            raise BenchmarkError(f"wrong record: a live reader saw {seen}, but the run holds {digest}")
    replay = run.with_name("replay")
    myelin.output("replay", run, "--out", replay, *replay_options)
    replayed = myelin.output("digest", replay).strip()
    if replayed != digest:
        raise BenchmarkError(f"wrong record: the run holds {digest}, but its replay gives {replayed}")
    return digest
