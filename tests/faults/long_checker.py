#!/usr/bin/env python3
"""Applies checker.py's checks side by side, to a long run whose replay has been made already."""

import argparse
import gc
import json
import multiprocessing
import sys
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import replace
from itertools import islice
from pathlib import Path

import checker
from clients import Clients, add_common_arguments
from history import read_history

WORKERS = 7
jobs = []  # The workers inherit these, since the evidence is gigabytes.


def gather(run, replay, history):
    def ask(clients, command):
        return json.loads(checker.output(clients.myelin(command, "--json")))

    with ThreadPoolExecutor() as pool:
        parts = [pool.submit(read_history, history)]
        parts += [pool.submit(ask, run, command) for command in ("status", "report")]
        parts += [pool.submit(checker.read_record, clients) for clients in (run, replay)]
        parts.append(pool.submit(ask, replay, "report"))
    return checker.Evidence(*(part.result() for part in parts))


def complaints(job):
    check, evidence = jobs[job]
    return check.__name__, list(islice(check(evidence), checker.MOST_COMPLAINTS))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add_common_arguments(parser)
    parser.add_argument("replay", type=Path, metavar="REPLAY")
    options = parser.parse_args()
    gc.disable()
    sys.setswitchinterval(1e-4)  # or each read of a pipe waits 5 ms for the thread that parses the history
    run, replay = (Clients(options.myelin, folder) for folder in (options.run, options.replay))
    evidence = gather(run, replay, options.history)
    # The slowest check looks at each client by itself.
    for client in sorted({session.client for session in evidence.ordered_sessions()}, reverse=True):
        own = [session for session in evidence.sessions if session.client == client]
        jobs.append((checker.check_streams, replace(evidence, sessions=own)))
    jobs.extend((check, evidence) for check in checker.CHECKS if check is not checker.check_streams)

    broken = set()
    with ProcessPoolExecutor(WORKERS, multiprocessing.get_context("fork")) as pool:
        results = pool.map(complaints, range(len(jobs)))
        for what, count in checker.extent(evidence).items():
            print(f"{what}: {count}", flush=True)
        for name, found in results:
            for complaint in found:
                broken.add(name)
                print(f"BROKEN {name}: {complaint}", flush=True)
    print(f"{len(checker.CHECKS) - len(broken)} of {len(checker.CHECKS)} checks passed", flush=True)
    sys.exit(1 if broken else 0)


if __name__ == "__main__":
    main()
