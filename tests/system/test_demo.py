import json
import shlex
import signal

import pytest
from cluster import Cluster
from harness import SLOWDOWN, wait_until

TICKS = 30_000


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
