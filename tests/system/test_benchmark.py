import json
import subprocess
import sys

import pytest
from checks import coverage
from harness import PATIENCE_S, REPOSITORY

SMALL = ["--neurons", "1000", "--ticks", "300"]


def benchmark(myelin, *options, program=None, status=0, script="run.py"):
    """Runs the benchmark, and checks that it leaves no file or process behind."""
    scratch = myelin.folder / "scratch"
    scratch.mkdir(exist_ok=True)
    result = subprocess.run(
        [sys.executable, REPOSITORY / "benchmarks" / script, "--myelin", program or myelin.program, *options],
        env={**myelin.environment, "TMPDIR": str(scratch)},
        capture_output=True,
        text=True,
        timeout=PATIENCE_S,
        check=False,
    )
    assert result.returncode == status, result.stderr
    assert not list(scratch.iterdir())
    assert not myelin.processes()
    return result


def test_an_unpaced_workload_gives_the_record_of_a_plain_run(myelin):
    figures = json.loads(benchmark(myelin, "region", *SMALL, "--seed", "7", "--pace", "off", "--json").stdout)
    myelin.run(myelin.workload("region", 1000, "--seed", 7), "plain", 300)
    assert figures["digest"] == myelin.digest("plain").strip()
    assert figures["spikes_per_sim_s"] == round(myelin.report("plain")["spikes"] / 0.3)
    assert figures["counts"] is True
    assert "overrun_ticks" not in figures


def test_a_paced_workload_ends_with_its_key_figures(myelin):
    lines = benchmark(myelin, "lab", *SMALL, "--rover").stdout.splitlines()
    figures = dict(line.split(": ", 1) for line in lines)
    assert list(figures)[-3:] == ["overrun_percent", "core_s_per_sim_s", "wall_s_per_sim_s"]
    assert "--readers=4" in figures["options"]
    assert float(figures["wall_s_per_sim_s"]) > 0.9
    assert float(figures["messages_per_tick"]) > 0
    assert {"lateness_ms_p999", "publish_lag_ms_p999", "actuator_lateness_ms_max", "counts"} <= set(figures)


@pytest.mark.parametrize(
    ("arguments", "action", "complaint"),
    [
        ("digest*--follow", "echo 0", "a live reader saw 0"),
        ("digest*/replay", "echo 0", "its replay gives 0"),
        ("verify*", "exit 1", "verify exited with status 1"),
    ],
)
def test_a_wrong_record_fails_and_gives_no_figures(myelin, arguments, action, complaint):
    liar = myelin.folder / "liar"
    liar.write_text(
        f'#!/bin/sh\ncase "$*" in {arguments}) {action};; *) exec "{myelin.program}" "$@";; esac\n'
    )
    liar.chmod(0o755)
    result = benchmark(myelin, "region", *SMALL, "--readers", "1", program=liar, status=1)
    assert complaint in result.stderr
    assert result.stdout == ""


@pytest.mark.parametrize(
    "options", [["lab", "--neurons", "1500"], ["region", "--rover"], ["lab", "--nodes", "2"]]
)
def test_bad_options_get_status_2(myelin, options):
    assert "Traceback" not in benchmark(myelin, *options, status=2).stderr


@pytest.mark.parametrize(
    ("missing", "counts"),
    [
        (range(0), True),
        (range(500, 519), True),
        (range(500, 520), False),
        (range(20), False),
        (range(19_980, 20_000), False),
        (range(0, 3900, 100), True),
        (range(0, 4000, 100), False),
    ],
)
def test_a_run_counts_only_with_nearly_every_sample(missing, counts):
    assert coverage((tick for tick in range(20_005) if tick not in missing), 20_000).counts == counts


def test_failures_in_a_row_each_get_a_row(myelin):
    model = myelin.folder / "small.toml"
    model.write_text(
        """
        module = [{name = "m", population = [{name = "p", size = 64, cell = "IF_curr_exp"}]}]
        sensor = [{name = "range", to = "m", channels = 32, gain = 2, deadline = 5, delay = 20}]
        actuator = [{name = "wheels", from = "m", channels = 2, tau = 30.0}]
        """
    )
    options = [model, "--nodes", "3", "--threads", "1", "--failures", "2"]
    lines = benchmark(myelin, *options, script="failover.py").stdout.splitlines()
    assert [line.split()[:2] for line in lines[2:5]] == [
        ["none", "-"],
        ["pause", "leader"],
        ["kill", "leader"],
    ]
    assert lines[-1] == "the record equals its reader's and its replay's"
