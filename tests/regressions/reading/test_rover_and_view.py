"""The rover's path and figures, and the view of them, tell what happened."""

import csv
import itertools
import json
import math
import os
import re
import signal
import time
import urllib.request
from pathlib import Path

import myelin
import pytest
from commands import ENDLESS, QUICK, begin
from harness import wait_until
from robots import LOCKSTEP
from small_models import ring, sensor
from verdict import promise


@pytest.fixture
def learner(cli):
    return cli.write(cli("demo", "--learn", "--print-model").stdout)


def serve(cli, run):
    """Gives a function that fetches one of the view's pages."""
    view = begin(cli, "view", run)
    address = wait_until(
        lambda: re.search(r"http://\S+(?=\s)", view.output.read_text() + view.stderr()), "it serves"
    )

    def fetch(page):
        with urllib.request.urlopen(address[0] + page) as answer:
            return answer.read().decode()

    return fetch


def learning_curve(cli, run):
    fetch = serve(cli, run)

    def state_once_read():
        state = json.loads(fetch("api/state"))
        return state if (state.get("learning") or {}).get("collisions") else None

    return wait_until(state_once_read, "it has read the run")["learning"]["collisions"]


def path_of(run):
    """Rows of a tick, x and y."""
    _, *rows = csv.reader(Path(run, "rover_path.csv").read_text().splitlines())
    return [(int(row[0]), float(row[1]), float(row[2])) for row in rows]


@pytest.mark.parametrize(("parent_pace", "fork_pace"), [("off", "on"), ("on", "off")])
def test_a_forks_rover_begins_where_its_parents_was(cli, learner, parent_pace, fork_pace):
    at, options = 15_000, ["--rover", "--threads", 1, "--pace"]
    cli("run", learner, "--out", "parent", "--ticks", at + 100, *options, parent_pace)
    fork = cli(
        "fork", "parent", "--at", at, "--out", "fork", "--ticks", at + 500, *options, fork_pace, status=None
    )
    if fork.returncode == 2:
        return
    assert fork.returncode == 0, fork.stderr

    was, now = (next(place for tick, *place in path_of(run) if tick >= at) for run in ("parent", "fork"))
    with promise():
        assert math.dist(was, now) <= 0.25


def test_the_rovers_time_does_not_run_backwards_after_a_crash(cli, learner):
    command = cli.start("run", learner, "--out", "run", "--ticks", 10000, "--rover", "--threads", 1)
    nodes = cli.wait_for_saved("run", 2000)["nodes"]
    for number in (signal.SIGSTOP, signal.SIGKILL):  # an outage of a second
        for node in nodes:
            os.kill(node["pid"], number)
        time.sleep(1)
    command.wait()

    ticks = [tick for tick, _, _ in path_of("run")]
    samples = [row for row in cli.rows("run", "inputs") if row["sensor"] == "range"]
    accepted = [-1, *(int(row["tick"]) for row in samples if row["status"] == "accepted"), 10000]
    longest_gap = max(later - earlier - 1 for earlier, later in itertools.pairwise(accepted))
    reported_gap = cli.report("run")["rover"]["longest_gap_ticks"]
    with promise():
        assert [(earlier, later) for earlier, later in itertools.pairwise(ticks) if later <= earlier] == []
        assert reported_gap == longest_gap


def test_the_view_of_a_replay_does_not_show_a_rover_that_never_collided(cli, learner):
    cli("run", learner, "--out", "run", "--ticks", 12_000, "--rover", *QUICK)
    assert json.loads(Path("run/rover.json").read_text())["collisions"] > 0
    cli("replay", "run", "--out", "again", "--threads", 1)

    collisions = learning_curve(cli, "again")
    with promise():
        assert any(collisions)


def test_a_fork_inherits_its_parents_path_through_any_paces(cli, learner):
    def path(run, to):
        return [
            row for row in Path(run, "rover_path.csv").read_text().split()[1:] if int(row.split(",")[0]) <= to
        ]

    def fork(parent, out, at, ticks):
        cli("fork", parent, "--at", at, "--out", out, "--ticks", ticks, "--rover", *QUICK)

    cli("run", learner, "--out", "paced", "--ticks", 2000, "--rover", "--threads", 1)
    fork("paced", "whole", 1234, 6000)
    assert path("whole", 1234) == path("paced", 1234)
    # In lock-step the drive goes on exactly, through a resume and through another fork.
    fork("paced", "resumed", 1234, 3000)
    cli("resume", "resumed", "--ticks", 6000)
    fork("resumed", "grandchild", 4321, 6000)
    for run in ("resumed", "grandchild"):
        assert (path(run, 5999), cli.digest(run)) == (path("whole", 5999), cli.digest("whole"))


def test_a_replay_and_a_fork_without_a_rover_keep_the_drive(cli, learner):
    cli("run", learner, "--out", "run", "--ticks", 13_000, "--rover", *QUICK)
    digest, collisions = cli.digest("run"), learning_curve(cli, "run")
    cli("fork", "run", "--at", 13_000, "--out", "blind", "--ticks", 62_000, *QUICK)
    assert learning_curve(cli, "blind") == collisions != [0]

    cli("replay", "run", "--out", "again", "--threads", 1)
    assert "rover" not in cli.report("again")
    Path("run").rename("moved")
    cli("fork", "again", "--at", 12_000, "--out", "fork", "--ticks", 13_000, "--rover", *QUICK)
    assert cli.digest("fork") == digest


def test_the_view_counts_only_the_inputs_of_saved_ticks(cli):
    model = cli.write(ring(3) + sensor("x", "m0", channels=1) + sensor("y", "m0", channels=1))
    with myelin.start(model, "run", 5000, **LOCKSTEP) as job, job.connect() as run:
        run.step(100, {"x": [1], "y": [1]})
        for receipt in [run.send("x", tick, [1]) for tick in range(100, 1000)]:
            receipt.result()
    assert cli.report("run")["inputs_accepted"] == 200

    fetch = serve(cli, "run")
    wait_until(lambda: json.loads(fetch("api/state"))["history"]["spikes_per_second"], "it has read the log")
    with promise():
        assert json.loads(fetch("api/state"))["inputs_accepted"] == 200
        assert "\nmyelin_inputs_accepted_total 200\n" in fetch("metrics")


def test_a_resumed_rover_counts_a_contact_once(cli):
    model = myelin.Model()
    module = model.module("a")
    model.sensor("range", module.population("eye", 4, "IF_curr_exp"), channels=4, deadline=5, delay=20)
    steady = module.population("motor", 2, "IF_curr_exp", params={"i_offset": 1.2})
    model.actuator("wheels", steady, channels=2, tau=100)
    model.save("model.toml")
    cli("run", "model.toml", "--out", "scout", "--ticks", 9000, "--rover", *QUICK)
    with open("scout/rover_path.csv") as path:
        hit = next(int(row["tick"]) for row in csv.DictReader(path) if int(row["collisions"]))

    # The fork begins at the wall however busy the machine is, and stays there while it pushes.
    cli("fork", "scout", "--at", hit, "--ticks", hit + 40, "--out", "run", "--pace", "on", "--rover")
    for more in (70, 100, 130):
        cli("resume", "run", "--ticks", hit + more)
    rover = cli.report("run")["rover"]
    assert rover["contact_ticks"] > 0
    with promise():
        assert rover["collisions"] == 1


@pytest.mark.parametrize("then", ["stop", "resume"])
def test_a_rovers_report_has_no_ticks_that_an_outage_undid(cli, then):
    def driven_to():
        return max(path_of("run"), default=[0])[0] if Path("run/rover.json").exists() else 0

    model = myelin.Model()
    module = model.module("a")
    model.sensor("range", module.population("eye", 4, "IF_curr_exp"), channels=4, deadline=5, delay=20)
    steady = module.population("motor", 2, "IF_curr_exp", params={"i_offset": 1.2})
    model.actuator("wheels", steady, channels=2, tau=100)
    cli.start("run", model.save("model.toml"), "--out", "run", "--ticks", ENDLESS, "--rover", "--threads", 1)
    wait_until(lambda: driven_to() > 500, "the rover drives")
    for node in cli.wait_for_saved("run", 500)["nodes"]:
        os.kill(node["pid"], signal.SIGSTOP)
    hung_at = driven_to()
    wait_until(lambda: driven_to() > hung_at + 7000, "it has driven into a wall")
    cli.end_all()
    cli(then, "run", *(["--ticks", cli.report("run")["ticks"] + 1500] if then == "resume" else []))

    report = cli.report("run")
    with open("run/rover_path.csv") as path:
        *_, last = (row for row in csv.DictReader(path) if int(row["tick"]) <= report["ticks"])
    rover = report["rover"]
    with promise():
        assert driven_to() <= report["ticks"] + 1000
        assert rover["samples_sent"] <= report["ticks"]
        assert rover["collisions"] or not rover["contact_ticks"]
        assert math.dist((rover["x_m"], rover["y_m"]), (float(last["x_m"]), float(last["y_m"]))) < 0.11


def test_a_crash_just_after_a_resume_keeps_an_unpaced_rovers_drive(cli, learner):
    cli("run", learner, "--out", "run", "--ticks", 20_000, "--rover", *QUICK)
    path, figures = path_of("run"), Path("run/rover.json")
    written, collisions = figures.stat().st_mtime_ns, cli.report("run")["rover"]["collisions"]
    cli.start("resume", "run", "--ticks", ENDLESS)
    while figures.stat().st_mtime_ns == written:
        time.sleep(0.001)
    cli.end_all()
    with promise():
        assert path_of("run")[: len(path)] == path
        assert json.loads(figures.read_text())["collisions"] >= collisions > 0


def test_a_fork_says_that_its_parents_path_ends_early(cli, learner):
    cli("run", learner, "--out", "run", "--ticks", 1000, "--rover", *QUICK)
    cli("fork", "run", "--at", 1000, "--out", "blind", "--ticks", 2000, *QUICK)
    fork = cli("fork", "blind", "--at", 2000, "--out", "fork", "--ticks", 2100, "--rover", "--pace", "on")
    with promise():
        assert "path ends at tick" in fork.stderr
