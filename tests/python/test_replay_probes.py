"""`replay --probe` gives what the run would have recorded with that probe, and the same spikes."""

from pathlib import Path

import myelin
import pytest
from networks import loop_model

# A probe of a conductance changes when its module takes spikes in.
PROBES = [("b.cells[2:5]", "gsyn_exc", None), ("b", "v", 2), ("a.cells[0:1]", "v", None)]
OPTIONS = ["--probe", "b.cells[2:5]:gsyn_exc", "--probe", "b:v@2", "--probe", "a.cells[0:1]:v"]


def brain(step, probes):
    model = myelin.Model(seed=5, step=step)
    first = model.module("a").population("cells", 40, "IF_curr_exp")
    second = model.module("b").population("cells", 40, "IF_cond_exp")
    model.project(first, second, myelin.probability(0.5), weight=myelin.uniform(0.01, 0.02), delay=1)
    model.project(
        first,
        second,
        myelin.one_to_one(),
        weight=0.01,
        delay=2,
        plasticity=myelin.stdp(w_max=0.05, delay_is="axonal"),
    )
    model.project(second, first, myelin.probability(0.2), weight=-0.1, delay=1)
    model.poisson(first, rate=2000, weight=0.05)
    model.sensor("touch", first, channels=2, deadline=5, delay=10)
    model.probe(second[:2], "v")
    for group, variable, every in probes:
        model.probe(group, variable, every=every)
    return model


def drive(model, out):
    with myelin.start(model, out, 300, pace="lockstep", threads=1) as job, job.connect() as run:
        for level in (1, 0, 2):
            run.step(100, {"touch": [level, 1]})


@pytest.mark.parametrize("step", [1, 0.25])
def test_it_is_as_if_the_model_had_had_them(cli, step):
    drive(brain(step, []), "run")
    drive(brain(step, PROBES), "declared")
    assert "run-probed" in cli("replay", *OPTIONS, "run").stderr
    assert any(row["module"] == "b" for row in cli.rows("run", "spikes"))
    assert cli.digest("run-probed") == cli.digest("run")
    assert cli.export("run-probed", "probes") == cli.export("declared", "probes")
    drive("run-probed/model.toml", "from-its-file")
    assert cli.export("from-its-file", "probes") == cli.export("declared", "probes")


def test_python_probes_a_fork(cli):
    myelin.fork(myelin.run(loop_model(), "run", 100, pace=False), "fork", 64, 200, pace=False, seed=9)
    with myelin.connect(myelin.replay("fork", "inside", probe=["motor.out:u", ("eye.cells", "v")])) as run:
        assert [(probe.size, probe.variable) for probe in run.info.probes[3:]] == [(20, "u"), (20, "v")]
        assert sum(len(batch.values[3]) for batch in run.probes()) == 200
        assert all((batch.values[3][:, 2:5] == batch.values[0]).all() for batch in run.probes())
    assert cli.digest("inside") == cli.digest("fork")


def test_a_bad_probe_is_refused_before_anything_is_made(cli):
    model = myelin.Model()
    model.probe(model.module("a").population("cells", 9000, "IF_curr_exp"), "v")
    myelin.run(model, "run", 10, pace=False)
    for option, cause in {
        "a": "must be GROUP:VARIABLE",
        "a.cells[0:5]": "must be GROUP:VARIABLE",
        "c:v": 'unknown module "c"',
        "a:w": 'variable "w"',
        "a:v@soon": "the time between samples",
        "a.cells[0:5]:v@0.5": "every",
        "a:v": "probed values in a module",
    }.items():
        said = cli("replay", "run", "--probe", option, status=2).stderr
        assert f'--probe "{option}"' in said and cause in said
    assert not Path("run-probed").exists()
