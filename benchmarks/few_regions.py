#!/usr/bin/env python3
"""Writes a few regions of make_model.py's `tight`, each linked to all others at 2 ms, to standard output."""

import argparse
import random

import make_model

LINKS = 15


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("regions", type=int, choices=range(2, LINKS + 2))
    parser.add_argument("--neurons", type=int, default=200_000)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    names = [f"r{index}" for index in range(args.regions)]
    print(f"seed = {args.seed}")
    for name in names:
        make_model.region(name, args.neurons, "tight", None)
    for name in names:
        others = [other for other in names if other != name]
        links = [(others[index % len(others)], 2) for index in range(LINKS)]
        make_model.project(name, links, args.neurons, random.Random(args.seed))


if __name__ == "__main__":
    main()
