"""The trial that `check` and `run` begin with is bounded in time and memory."""

import os
import random

from commands import attempt, status_and_peak_mb, under
from models import cells, module, projection
from small_models import plastic
from verdict import promise


def test_check_ends_on_a_teacher_that_shares_one_channel(cli):
    fibres = cells("fibres", 2000, "SpikeSourcePoisson", rate=40)
    olive = cells("olive", 1000, "SpikeSourcePoisson", rate=20)
    rule = {"rule": "teacher", "w_max": 0.002, "teacher": {"from": "m.olive", "delay": 2, "channels": 1}}
    model = "seed = 1\n" + module("m", fibres, olive, cells("cells", 1000, "IF_curr_exp"))
    model += plastic("m.fibres", "m.cells", "all_to_all", 0.001, 2, **rule)
    cores = sorted(os.sched_getaffinity(0))
    two_cores = ",".join(map(str, random.sample(cores, min(2, len(cores)))))

    check = attempt(under(cli, "taskset", "--cpu-list", two_cores), "check", cli.write(model), seconds=100)

    assert check.returncode in (None, 0, 1), check.stderr
    with promise():
        assert check.returncode is not None


def test_check_does_not_build_a_sparse_plastic_table_of_gigabytes(cli):
    sources = cells("a", 500_000, "SpikeSourcePoisson", rate=0.1)
    model = "seed = 1\n" + module("m", sources, cells("b", 500_000, "IF_curr_exp"))
    model += plastic("m.a", "m.b", "one_to_one", 0.001, {"uniform": [1, 200]}, rule="tsodyks")

    status, peak_mb = status_and_peak_mb(cli, "check", cli.write(model))

    assert status in (0, 1, 2)
    with promise():
        assert peak_mb <= 2500


def test_check_ends_on_a_shared_teacher_behind_a_long_delay(cli):
    fibres = cells("fibres", 20_000, "SpikeSourcePoisson", rate=100)
    olive = cells("olive", 20_000, "SpikeSourcePoisson", rate=200)
    rule = {"rule": "teacher", "w_max": 2e-4, "teacher": {"from": "m.olive", "delay": 1, "channels": 4}}
    model = "seed = 1\n" + module("m", fibres, olive, cells("cells", 1000, "IF_curr_exp"))
    model += module("far", cells("cells", 10, "SpikeSourcePoisson", rate=1))
    model += plastic("m.fibres", "m.cells", {"fixed_outdegree": 20}, 1e-4, 1, **rule)
    model += projection("far", "m.cells", {"fixed_outdegree": 1}, 0.01, 250)
    two_cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-2:]))
    under(cli, "taskset", "--cpu-list", two_cores)("check", cli.write(model))
