"""What the demo and `report` say of a drive that was cut short is what the run saved."""

import json
import os
import signal
from pathlib import Path

import pytest
from commands import ENDLESS, begin, finish
from harness import wait_until
from verdict import promise


def start_demo(cli, pace):
    demo = begin(cli, "demo", "--learn", "--out", "run", "--ticks", ENDLESS, "--threads", 1, "--pace", pace)
    wait_until(lambda: Path("run/rover.json").exists() and figures()["samples_sent"], "the rover drives")
    return demo


def figures():
    return json.loads(Path("run/rover.json").read_text())


def test_the_demo_sums_up_only_the_saved_ticks(cli):
    demo = start_demo(cli, "on")
    wait_until(lambda: figures()["distance_m"] > 1, "its wheels turn")
    cli.wait_for_saved("run", 500)
    nodes = [pid for pid, words in cli.processes().items() if words[1:2] == ["node"]]
    for pid in nodes:
        os.kill(pid, signal.SIGSTOP)
    sent = figures()["samples_sent"]
    wait_until(lambda: figures()["samples_sent"] > sent + 2500, "it has driven on alone")
    demo.signal(signal.SIGINT)

    said = finish(demo).stdout
    rover = cli.report("run")["rover"]
    with promise():
        assert f"distance    {rover['distance_m']:.1f} m" in said
        assert f"collisions  {rover['collisions']}\n" in said


@pytest.mark.parametrize("pace", ["on", "off"])
def test_report_counts_a_killed_rovers_samples_as_the_log_does(cli, pace):
    def saved():
        return cli.wait_for_saved("run", 0)["saved_ticks"]

    start_demo(cli, pace)
    cli.wait_for_saved("run", 500)
    if pace == "on":
        (pid,) = (pid for pid, words in cli.processes().items() if words[1:2] == ["rover"])
        os.kill(pid, signal.SIGSTOP)
        cli.wait_for_saved("run", saved() + 500)
    stored = Path("run/rover.json").read_text()
    if pace == "on":
        os.kill(pid, signal.SIGCONT)
    cli.wait_for_saved("run", saved() + 500)
    cli.end_all()
    Path("run/rover.json").write_text(stored)  # it died before its next write
    cli("stop", "run")

    report = cli.report("run")
    rows = cli.rows("run", "inputs", "--to", report["ticks"])
    answers = [row["status"] for row in rows if row["sensor"] == "range"]
    rover = report["rover"]
    with promise():
        assert rover["samples_accepted"] == answers.count("accepted")
        assert rover["samples_late"] == answers.count("late")
        assert rover["samples_sent"] >= len(answers)


def test_report_leaves_out_what_an_unpaced_rover_drove_past_a_stop(cli):
    demo = start_demo(cli, "off")
    cli.wait_for_saved("run", 500)
    demo.signal(signal.SIGINT)
    finish(demo)

    report = cli.report("run")
    rover = report["rover"]
    with promise():
        assert rover["samples_sent"] <= report["ticks"]
        assert rover["accepted_up_to_tick"] <= report["ticks"]
        assert rover["actuator_ticks"] <= report["ticks"]


def test_a_forks_rover_counts_only_from_where_it_forks(cli):
    unpaced = ["--threads", 1, "--pace", "off"]
    cli("demo", "--learn", "--out", "parent", "--ticks", 1000, *unpaced)
    pace = cli.report("parent")["rover"]["distance_m"] / 1000
    Path("parent/rover.json").unlink()  # as after a paced drive, the fork sets out from a waypoint
    cli("fork", "parent", "--out", "run", "--at", 849, "--ticks", 851, "--rover", *unpaced)

    rover = cli.report("run")["rover"]
    with promise():
        assert rover["from_tick"] == 849
        assert figures()["actuator_ticks"] <= 2
        assert 0 < rover["distance_m"] < 10 * pace
