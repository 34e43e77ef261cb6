import csv
import itertools
import json
import os
import re
import shlex
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import Cluster
from harness import SLOWDOWN, wait_until

TICKS = 30_000
MINUTE = 60_000


def drive(myelin, out, *options):
    """In lockstep, so that the outcome is a function of the seed."""
    myelin("demo", "--out", out, "--ticks", TICKS, "--neurons", 500, "--pace", "off", "--copies", 1, *options)
    return json.loads((myelin.folder / out / "rover.json").read_text())


@pytest.mark.parametrize("seed", [1, 2, 3] if SLOWDOWN == 1 else [1])
def test_the_rover_collides_far_more_with_the_path_cut(myelin, seed):
    intact = drive(myelin, "intact", "--seed", seed)
    cut = drive(myelin, "cut", "--seed", seed, "--cut")
    assert cut["collisions"] >= 5 * max(intact["collisions"], 1)
    assert intact["distance_m"] >= 0.8 * cut["distance_m"] > 15


def test_the_demo_needs_no_options_and_never_reuses_a_folder(myelin):
    for folder in ("runs/demo-1", "runs/demo-2"):
        result = myelin("demo", "--ticks", 500)
        assert folder in result.stderr
        assert f"myelin report {folder}\n" in result.stdout
        report = myelin.report(folder)
        assert report["ticks"] == 500
        assert f"overruns    {report['overrun_ticks']} of 500 ticks" in result.stdout


def test_the_printed_model_is_the_one_that_runs(myelin):
    model = myelin.write(myelin("demo", "--neurons", 500, "--print-model").stdout)
    assert not (myelin.folder / "runs").exists()
    myelin.run(model, "printed", 1000, "--rover")
    myelin("demo", "--out", "demo", "--neurons", 500, "--ticks", 1000, "--pace", "off")
    assert myelin.digest("printed") == myelin.digest("demo")
    assert len({row["module"] for row in myelin.rows("demo", "spikes", "--from", 500)}) == 40


def test_a_demo_that_is_stopped_early_exits_as_run_does(myelin):
    first = 4096
    demo = myelin.start("demo", "--out", "run", "--neurons", 500, "--ticks", 10**7, "--first-tick", first)
    myelin.wait_for_saved("run", first + 100)
    demo.signal(signal.SIGINT)
    said = demo.wait(1)
    assert f" with {myelin.report('run')['ticks']} ticks saved" in said


def test_a_demo_that_is_stopped_before_it_begins_says_only_that(myelin):
    demo = myelin.start("demo", "--out", "run", "--neurons", 500, "--cluster", Cluster(myelin).file)
    wait_until((myelin.folder / "run/run.json").exists, "the run's folder opens")
    demo.signal(signal.SIGINT)
    assert demo.wait(1).endswith("stopped before the run began\n")


def test_the_number_of_neurons_is_decimal(myelin):
    padded, plain = (myelin("demo", "--print-model", "--neurons", text).stdout for text in ("01000", "1000"))
    assert padded == plain


def test_the_suggested_commands_work_for_any_folder(myelin):
    output = myelin("demo", "--out=-it's a run", "--neurons", 500, "--ticks", 64, "--pace", "off").stdout
    [line] = [line for line in output.splitlines() if "myelin report" in line]
    assert "spikes" in myelin(*shlex.split(line)[1:]).stdout


def last_minute(myelin, run):
    with (myelin.folder / run / "rover_path.csv").open() as file:
        return [row for row in csv.DictReader(file) if int(row["tick"]) >= 4 * MINUTE]


def learn(myelin, out, *options):
    """Five minutes in lock-step. Gives the collisions in each."""
    said = myelin("demo", "--learn", "--pace", "off", "--out", out, *options).stdout
    return [int(count) for count in re.search("by minute +(.*)", said)[1].split(",")]


@pytest.mark.skipif(SLOWDOWN > 1, reason="a sanitizer makes it take too long")
def test_the_rover_learns_to_keep_off_the_walls_but_not_with_the_reward_cut(myelin):
    seeds = [1, 2, 3]
    with ThreadPoolExecutor(len(seeds)) as pool:
        taught = list(pool.map(lambda seed: learn(myelin, f"taught-{seed}", "--seed", seed), seeds))
        cut = list(pool.map(lambda seed: learn(myelin, f"cut-{seed}", "--seed", seed, "--cut"), seeds))
    assert sum(minutes[-1] for minutes in taught) <= sum(minutes[0] for minutes in taught) / 4
    for seed, learner, control in zip(seeds, taught, cut):
        assert learner[-1] < learner[0] and learner[-1] <= control[-1] / 3
        assert control[-1] >= 0.7 * control[0] > 10
        # Neither standing still nor turning on the spot is what it has learnt.
        path = [
            complex(float(row["x_m"]), float(row["y_m"])) for row in last_minute(myelin, f"taught-{seed}")
        ]
        assert sum(abs(b - a) for a, b in itertools.pairwise(path)) > 60
        assert len({(int(point.real), int(point.imag)) for point in path}) >= 8
    weights = {row["weight"] for row in myelin.rows("taught-1", "synapses", "--at", 0)}
    assert len(weights) == 1
    assert {row["weight"] for row in myelin.rows("cut-1", "synapses", "--at", 5 * MINUTE)} == weights


def test_a_rover_that_loses_a_node_while_it_learns_ends_with_the_weights_of_its_replay(myelin):
    ticks = 30_000
    options = ["--learn", "--pace", "off", "--nodes", 4]
    # It cannot end before the kill, however quick it is.
    demo = myelin.start("demo", "--out", "run", "--ticks", 10**8, *options)
    myelin.wait_for_saved("run", ticks)
    holders = wait_until(
        lambda: [node for node in myelin.status("run")["nodes"] if "motor" in node["computes"]],
        "a node computes the module that learns",
    )
    os.kill(holders[0]["pid"], signal.SIGKILL)
    killed_at = myelin.status("run")["saved_ticks"]
    myelin.wait_for_saved("run", killed_at + ticks)
    demo.signal(signal.SIGINT)
    demo.wait(1)
    end = myelin.status("run")["saved_ticks"]

    myelin("replay", "run", "--out", "again")
    myelin("demo", "--out", "calm", "--ticks", end, *options)
    weights = myelin.export("run", "synapses", "--at", end)
    assert weights != myelin.export("run", "synapses", "--at", 0)
    for other in ("again", "calm"):
        assert myelin.export(other, "synapses", "--at", end) == weights
        assert myelin.digest(other) == myelin.digest("run")


def test_a_paced_rover_supplies_its_bumper_too(myelin):
    myelin("demo", "--learn", "--out", "run", "--ticks", 1000)
    assert {row["sensor"] for row in myelin.rows("run", "inputs")} == {"range", "bumper"}
    model = myelin("demo", "--learn", "--print-model").stdout.replace('"level"\nchannels = 2', '"level"')
    refused = myelin("run", myelin.write(model), "--out", "one", "--ticks", 10, "--rover", status=2)
    assert '"bumper" needs 2 channels' in refused.stderr
