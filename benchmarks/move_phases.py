#!/usr/bin/env python3
"""Reads from the nodes' logs how long each phase of their moves took.

Copies that a node was called to compute at one moment are one move, and each phase ends with its last copy.
"""

import argparse
import json
import re
import statistics
from collections import defaultdict
from datetime import datetime
from pathlib import Path

LINE = re.compile(
    r"\[(.{23})\].* module \S+ is (on time|taken over|logged) here at tick (\d+), after (\d+) ms(.*)"
)
STEP = re.compile(r"(built|state asked for|state here|loaded) (\d+)")
BYTES = re.compile(r"(\d+) bytes")
SAME_MOVE_MS = 10

Move = dict[str, float]


def moves_in(log: str) -> list[Move]:
    moves: list[Move] = []
    for time, phase, tick, after, rest in LINE.findall(log):
        began = 1000 * datetime.fromisoformat(time).timestamp() - int(after)
        move = next((move for move in reversed(moves) if abs(move["began"] - began) < SAME_MOVE_MS), None)
        if move is None:
            moves.append(move := defaultdict(float, began=began, tick=int(tick)))
        for name, ms in [*STEP.findall(rest), (phase, after)]:
            move[name] = max(move[name], int(ms))
        for size in BYTES.findall(rest):
            move["copies"] += 1
            move["MB"] += int(size) / 1e6
    return [move for move in moves if "on time" in move]


def describe(moves: list[Move]) -> dict[str, object]:
    """The median and the most of each, in ms since the node heard of the move."""
    figures: dict[str, object] = {"moves": len(moves)}
    for name in ["built", "state asked for", "state here", "loaded", "on time", "taken over", "logged", "MB"]:
        if values := [move[name] for move in moves if name in move]:
            figures[name] = [round(statistics.median(values), 1), round(max(values), 1)]
    return figures


def by_copies(moves: list[Move]) -> dict[int, dict[str, object]]:
    counts = sorted({int(move["copies"]) for move in moves})
    return {count: describe([move for move in moves if move["copies"] == count]) for count in counts}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("logs", type=Path, nargs="+")
    moves = [move for log in parser.parse_args().logs for move in moves_in(log.read_text())]
    print("all:", json.dumps(describe(moves)))
    for count, figures in by_copies(moves).items():
        print(f"{count} copies:", json.dumps(figures))


if __name__ == "__main__":
    main()
