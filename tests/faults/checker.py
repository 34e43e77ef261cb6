#!/usr/bin/env python3
"""Holds a history against the promises in promises.md, the run's record and a fault-free replay of it.

The run must be over, and a cluster's nodes running. Exit status: 0 if every promise held, otherwise 1.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from collections import Counter
from dataclasses import dataclass
from itertools import islice, zip_longest
from pathlib import Path

import witness
from clients import Clients, add_common_arguments, rows
from history import Session, read_history, tick_of
from samples import (
    check_answers,
    check_deadlines,
    check_log_invents_nothing,
    check_samples_are_answered,
    read_samples,
)

MOST_COMPLAINTS = 5  # of each check
NO_END = 2**42
LISTED_CAUSES = 10


@dataclass
class Evidence:
    sessions: list[Session]
    status: dict
    report: dict
    record: dict[str, list[str]]  # rows by table
    replay: dict[str, list[str]]
    replay_report: dict

    @property
    def end(self):
        return self.status["saved_ticks"]

    def of(self, *roles):
        return [session for session in self.sessions if session.role in roles]

    def inputs(self):
        """The status and values in the input log, by sensor and tick."""
        split = (row.split(",") for row in self.record["inputs"])
        return {(sensor, int(tick)): (status, values) for sensor, tick, status, values in split}

    def resets(self):
        """The ticks of the accepted ones."""
        split = (row.split(",") for row in self.record["inputs"])
        return [
            int(tick) for sensor, tick, status, _ in split if (sensor, status) == (witness.RESETS, "accepted")
        ]

    def rows_for(self, session):
        if session.role == "reader":
            return self.record[session.subject]
        return [row for row in self.record["actuators"] if row.startswith(f"{session.subject},")]

    def ordered_sessions(self):
        return [each for each in self.of("reader", "actuator") if each.client != "reader:inputs"]


def output(command):
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout


def read_record(clients):
    # Without --follow, inputs come by tick. Those past the end were promised to their senders too.
    commands = clients.tables() | {"inputs": clients.myelin("export", "inputs", "--to", NO_END)}
    return {name: rows(output(command).splitlines()) for name, command in commands.items()}


def gather(clients, history):
    status, report = (json.loads(output(clients.myelin(name, "--json"))) for name in ["status", "report"])
    if status["phase"] in ("preparing", "running"):
        sys.exit("the run is not over")
    with tempfile.TemporaryDirectory(dir=history) as folder:
        again = Clients(clients.program, Path(folder) / "replay")
        output(clients.myelin("replay", "--out", again.run, "--copies", 1))
        records = read_record(clients), read_record(again)
        replay_report = json.loads(output(again.myelin("report", "--json")))
        return Evidence(read_history(history), status, report, *records, replay_report)


def first_difference(what, got, expected):
    for index, (left, right) in enumerate(zip_longest(got, expected)):
        if left != right:
            yield f"{what}: row {index} is {left!r}, but should be {right!r}"
            return


def check_witness(evidence):
    if "spikes" not in evidence.record:
        return
    echoes = [row for each in evidence.sessions if each.client == "actuator:echo" for row in each.lines]
    accepted = {
        tick: values
        for (sensor, tick), (status, values) in evidence.inputs().items()
        if (sensor, status) == (witness.SENSOR, "accepted")
    }
    predicted = witness.Prediction(
        accepted, max([evidence.end, *map(tick_of, echoes)]) + 1, evidence.resets()
    )
    ticks = range(evidence.end)
    spikes = (row for tick in ticks for row in predicted.spikes(tick))
    yield from first_difference("the witness's spikes", evidence.record["spikes"], spikes)
    tally = (row for row in evidence.record["probes"] if ",tally," in row)
    yield from first_difference("its tally", tally, (row for tick in ticks for row in predicted.tally(tick)))
    yield from first_difference("its actuator", echoes, (predicted.echo(tick_of(row)) for row in echoes))


def check_replay(evidence):
    for table in evidence.record.keys() - {"overruns"}:
        run, replay = (
            [row for row in tables[table] if tick_of(row) < evidence.end]
            for tables in (evidence.record, evidence.replay)
        )
        yield from first_difference(f"{table}, against the replay", run, replay)


def check_every_tick_is_there(evidence):
    yield from first_difference("the ticks", map(tick_of, evidence.record["hashes"]), range(evidence.end))
    for (sensor, tick), count in Counter(
        tuple(row.split(",")[:2]) for row in evidence.record["inputs"]
    ).items():
        if count > 1:
            yield f"the input log has tick {tick} of {sensor} {count} times"


def check_streams(evidence):
    """Each process got an unbroken stretch of the final record, and the last of each client got the end."""
    last = {session.client: session for session in evidence.ordered_sessions()}
    for session in evidence.ordered_sessions():
        got, first = session.lines, session.first_tick
        if session.role == "actuator":
            first = first if first is not None else tick_of(got[0]) if got else evidence.end
            # These leave before they are saved, so a stopped run may not have them.
            yield from first_difference(session, map(tick_of, got), range(first, first + len(got)))
            got = [row for row in got if tick_of(row) < evidence.end]
        expected = (row for row in evidence.rows_for(session) if tick_of(row) >= (first or 0))
        whole = session is last[session.client] and session.exit_status == 0
        yield from first_difference(session, got, expected if whole else islice(expected, len(got)))


def check_followed_inputs(evidence):
    logged = Counter(evidence.record["inputs"])
    sessions = [session for session in evidence.sessions if session.client == "reader:inputs"]
    for session in sessions:
        for row in Counter(session.lines) - logged:
            yield f"a reader got the input {row!r} more often than the log has it"
    for session in sessions[-1:]:
        for row in logged - Counter(session.lines) if session.exit_status == 0 else []:
            if tick_of(row) < evidence.end:
                yield f"a reader never got the input {row!r}"


def check_saved_mark(evidence):
    """A status may be old if no leader answered, and then it says so."""
    statuses = [(each, status) for each in evidence.of("status") if (status := each.status())]
    marks = [(session.seen_at[-1], status["saved_ticks"]) for session, status in statuses]
    for session in evidence.sessions:
        if session.client == "reader:hashes":
            marks += [(place, tick_of(row) + 1) for place, row in zip(session.seen_at, session.lines)]
    marks.sort(reverse=True)
    if (most := max((mark for _, mark in marks), default=0)) > evidence.end:
        yield f"{most} ticks were said to be saved, but in the end {evidence.end} are"
    known = 0
    for session, status in statuses:
        while marks and marks[-1][0] < session.opened:
            known = max(known, marks.pop()[1])
        if status["saved_ticks"] < known and any("input_leader" in node["roles"] for node in status["nodes"]):
            yield f"{session}: the saved mark went back from {known} to {status['saved_ticks']}"


def check_overruns(evidence):
    late = {tick_of(row) for row in evidence.record["overruns"]}
    for source in (evidence.status, evidence.report):
        if source["overrun_ticks"] != len(late):
            yield f"{source['overrun_ticks']} overruns are counted, but {len(late)} are listed"
    for session in evidence.of("status"):
        if status := session.status():
            listed = sum(tick < status["saved_ticks"] for tick in late)
            if status["overrun_ticks"] != listed:
                yield f"{session}: {status['overrun_ticks']} overruns later became {listed}"


def check_causes(evidence):
    """Each late tick has one cause, whoever led the input log. Only the commonest are listed."""
    causes, late = evidence.report["overrun_causes"], evidence.report["overrun_ticks"]
    explained = sum(cause["late_ticks"] for cause in causes)
    if explained > late or (explained < late and len(causes) < LISTED_CAUSES):
        yield f"{late} ticks were late, but {explained} have a cause"


def check_totals(evidence):
    """No tick is counted twice or not at all, whoever computed it and however often."""
    # A stop may leave samples sealed past the end, which are no part of the run.
    saved = (status for (_, tick), (status, _) in evidence.inputs().items() if tick < evidence.end)
    logged = {"inputs_accepted": 0, "inputs_late": 0} | Counter(f"inputs_{status}" for status in saved)
    expected = {name: evidence.replay_report[name] for name in ["spikes", "link_spikes", "synaptic_events"]}
    for name, count in (expected | logged | {"ticks": evidence.end}).items():
        if evidence.report[name] != count:
            yield f"the report has {evidence.report[name]} {name}, but should have {count}"


def check_placement(evidence):
    """A node that has failed keeps its place until another has it."""
    for session in evidence.of("status"):
        nodes = (session.status() or {"nodes": []})["nodes"]
        roles = Counter(role for node in nodes for role in node["roles"])
        if roles["input_leader"] and (roles["input_leader"], roles["input_log"]) != (1, 3):
            yield f"{session}: the roles are {dict(roles)}"
        for module, holders in Counter(module for node in nodes for module in node["modules"]).items():
            if holders < 2:
                yield f"{session}: {module} has one holder"


def check_clients_carry_on(evidence):
    """A client may give up when no node answers, and may be killed. It may not fail otherwise, or crash."""
    for session in evidence.sessions:
        excused = session.exit_status == 1 and ("no node" in session.error or evidence.status["failure"])
        if session.exit_status not in (None, 0, -9) and not excused:
            yield f"{session} ended with {session.exit_status}: {session.error}"


CHECKS = [
    check_witness,
    check_replay,
    check_every_tick_is_there,
    check_streams,
    check_followed_inputs,
    check_saved_mark,
    check_overruns,
    check_causes,
    check_totals,
    check_placement,
    check_clients_carry_on,
    check_answers,
    check_samples_are_answered,
    check_deadlines,
    check_log_invents_nothing,
]


def violations(evidence):
    """Complaints, by the name of the check that has them."""
    found = {check.__name__: list(islice(check(evidence), MOST_COMPLAINTS)) for check in CHECKS}
    return {name: complaints for name, complaints in found.items() if complaints}


def extent(evidence):
    """How much there was to check."""
    samples = read_samples(evidence)
    counts = Counter(f"samples {sample.outcome}" for sample in samples)
    counts.update(f"tardy samples {sample.outcome}" for sample in samples if sample.kind == "tardy")
    for session in evidence.of("reader", "actuator"):
        counts[f"rows of {session.client}"] += len(session.lines)
    counts["statuses"] = sum(session.status() is not None for session in evidence.of("status"))
    return {"ticks": evidence.end, **dict(sorted(counts.items()))}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add_common_arguments(parser)
    options = parser.parse_args()
    evidence = gather(Clients(options.myelin, options.run), options.history)
    for what, count in extent(evidence).items():
        print(f"{what}: {count}")
    found = violations(evidence)
    for name, complaints in found.items():
        print(*(f"BROKEN {name}: {complaint}" for complaint in complaints), sep="\n")
    print(f"{len(CHECKS) - len(found)} of {len(CHECKS)} checks passed")
    sys.exit(1 if found else 0)


if __name__ == "__main__":
    main()
