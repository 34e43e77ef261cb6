"""What a soak's faults cost, by kind, and whether its memory stayed flat."""

import csv
import statistics
from bisect import bisect_right
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

from program import Figures, Program
from soak_logs import Entry, entries

TARGET_GAP_S = 0.02
AFTERMATH_S = 8  # in which a node that is back gets its modules and its seat
ONSET_S = 1.5  # twice the time-out
STRETCHES = 6
SAME_STALL_S = 0.03


@dataclass
class Period:
    """A fault with its aftermath, or the time from there to the next."""

    kind: str
    time: float
    tick: int
    ticks: int = 0
    late_ticks: int = 0
    late_samples: int = 0
    gaps: list[Entry] = field(default_factory=list)


def periods(myelin: Program, folder: Path) -> list[Period]:
    found = [Period("start", 0, 0)]
    for fault in entries(folder, "faults"):
        kind = fault["fault"] + (f" {fault['role']}" if fault["role"] in ("leader", "outsider") else "")
        lasted = fault["s"] + AFTERMATH_S
        if found[-1].time > fault["time"]:
            found.pop()
        found.append(Period(kind, fault["time"], fault["tick"]))
        found.append(Period("none", fault["time"] + lasted, fault["tick"] + round(1000 * lasted)))
    ticks, times = [each.tick for each in found], [each.time for each in found]
    for period, end in zip(found, [*ticks[1:], entries(folder, "samples")[-1]["tick"]]):
        period.ticks = max(end - period.tick, 0)

    overruns = csv.DictReader(myelin.output("export", folder / "run", "overruns").splitlines())
    for tick in {int(row["tick"]) for row in overruns}:
        found[bisect_right(ticks, tick) - 1].late_ticks += 1
    for sensor, text, status, _ in csv.reader(myelin.output("export", folder / "run", "inputs").splitlines()):
        if (sensor, status) == ("range", "late"):
            found[bisect_right(ticks, int(text)) - 1].late_samples += 1
    for gap in long_gaps(folder):
        found[bisect_right(times, gap["time"]) - 1].gaps.append(gap)
    return found


def long_gaps(folder: Path) -> list[Entry]:
    """Each with the longest stall that the bare timer, and the bare sync, had meanwhile."""
    gaps = entries(folder, "gaps")
    for probe in ("timer", "disk"):
        lines = (map(float, line.split()) for line in (folder / f"{probe}.log").read_text().splitlines())
        stalls = sorted((at, s) for at, s in lines if s > TARGET_GAP_S / 4)
        longest = max((s for _, s in stalls), default=0)
        for gap in gaps:
            began = gap["time"] - gap["s"] - SAME_STALL_S
            near = stalls[bisect_right(stalls, (began - longest, 0)) : bisect_right(stalls, (gap["time"], 0))]
            gap[probe] = max((s for at, s in near if at + s > began), default=0)
    return gaps


def hosts_fault(gap: Entry) -> bool:
    return bool(max(gap["timer"], gap["disk"]) > gap["s"] / 2)


def longest_ms(gaps: list[Entry]) -> int:
    return round(1000 * max((float(gap["s"]) for gap in gaps), default=0))


def by_fault(myelin: Program, folder: Path) -> list[Figures]:
    """A gap of under 10 ms counts as 0. It is `unexplained` if no bare probe stalled for half as long."""
    kinds = defaultdict(list)
    for period in periods(myelin, folder):
        kinds[period.kind].append(period)
    table: list[Figures] = []
    for kind, some in sorted(kinds.items()):
        gaps = [gap for each in some for gap in each.gaps if gap["s"] > TARGET_GAP_S]
        unexplained = [gap for gap in gaps if not hosts_fault(gap)]
        onsets = [
            longest_ms([gap for gap in each.gaps if gap["time"] < each.time + ONSET_S]) for each in some
        ]
        table.append(
            {
                "          fault": kind,
                "times": len(some),
                "   ticks": sum(each.ticks for each in some),
                "late_ticks": sum(each.late_ticks for each in some),
                "late_samples": sum(each.late_samples for each in some),
                "onset_gap_ms": round(statistics.median(onsets)),
                "worst_onset_ms": max(onsets),
                "longest_gap_ms": max(longest_ms(each.gaps) for each in some),
                "over_20_ms": len(gaps),
                "unexplained": len(unexplained),
                "their_longest_ms": longest_ms(unexplained),
            }
        )
    return table


def by_time(folder: Path) -> list[Figures]:
    """Memory is in MB: medians of the stretch, for all nodes together and for each process that lasted."""
    samples = entries(folder, "samples")
    first, last = samples[0]["processes"], samples[-1]["processes"]
    lasting = [name for name in first if name in last and first[name]["pid"] == last[name]["pid"]]
    table: list[Figures] = []
    for stretch in range(STRETCHES):
        some = samples[len(samples) * stretch // STRETCHES : len(samples) * (stretch + 1) // STRETCHES + 1]
        memory = [{name: each["mb"] for name, each in sample["processes"].items()} for sample in some]
        figures: Figures = {
            "up_to_tick": some[-1]["tick"],
            "load": round(statistics.median(sample["load"] for sample in some)),
            "late_ticks": some[-1]["late"] - some[0]["late"],
            "all_mb": round(statistics.median(sum(each.values()) for each in memory)),
            "largest_mb": round(max(max(each.values()) for each in memory)),
        }
        own = {f"{name:>4}": round(statistics.median(each[name] for each in memory)) for name in lasting}
        table.append(figures | own)
    return table


def print_table(table: list[Figures]) -> None:
    print(*table[0], sep="  ")
    for figures in table:
        print(*(f"{value!s:>{len(name)}}" for name, value in figures.items()), sep="  ", flush=True)
