"""run.set() and run.silence()."""

import json
import math
import os
import signal

import myelin
import myelin.neo
import myelin.nwb
import numpy as np
import pynwb
import pytest
from harness import wait_until

DELAY = 7


def lesionable(deadline=2, delay=DELAY):
    model = myelin.Model(seed=5)
    brain = model.module("brain", interventions={"deadline": deadline, "delay": delay})
    brain.population("noise", 50, "SpikeSourcePoisson", params={"rate": 1000})
    brain.population("clock", 2, "SpikeSourceArray", params={"spike_ticks": [[5, 60], [70]]})
    cells = brain.population("cells", 40, "IF_curr_exp")
    model.probe(cells, "v")
    model.module("fixed").population("cells", 4, "IF_curr_exp")
    return model


def raster(run):
    """By tick and neuron of the first module."""
    fired = np.zeros((run.saved(), run.info.modules[0].size), bool)
    for batch in run.spikes("brain", follow=False):
        fired[batch.tick, batch.neuron] = True
    return fired


def potentials(run):
    return np.concatenate([batch.values[0] for batch in run.probes(follow=False)])


@pytest.mark.parametrize("split", ["off", "brain=3"])
def test_each_acts_from_its_tick_plus_the_delay(cli, split):
    with myelin.start(lesionable(), "run", 128, pace="lockstep", split=split) as job, job.connect() as run:
        receipts = [
            run.silence("brain.noise[10:40]", 3, until=30),
            run.silence("brain.noise", 20, neurons=[0, 12]),
            run.silence("brain.noise[0:1]", 40, until=40),
            run.set("brain.noise", 100, rate=1000),
            run.set("brain.noise", 100, rate=0),
            run.set("brain.cells[20:40]", 10, i_offset=np.linspace(0.1, 0.5, 20), tau_m=10),
            run.set("brain.cells[0:5]", 10, v_rest=-60),
            run.set("brain.cells", 50, neurons=[7], v=-55),
            run.set("brain.clock[0:1]", 10, spike_ticks=[[30, 31]]),
        ]
        assert [each.result(60) for each in receipts] == ["accepted"] * 9
        run.step(64)
        assert run.set("brain.noise", 63, rate=0).result(60) == "late"
        run.step(64)

    with myelin.connect("run") as run:
        fired, v, logged = raster(run), potentials(run), list(run.interventions())
    expected = np.ones((128, 50), bool)
    expected[3 + DELAY : 30 + DELAY, 10:40] = expected[20 + DELAY :, 12] = False
    expected[20 + DELAY : 40 + DELAY, 0] = expected[100 + DELAY :] = False
    np.testing.assert_array_equal(fired[:, :50], expected)
    assert np.argwhere(fired[:, 50:52]).tolist() == [[5, 0], [30, 0], [31, 0], [70, 1]]

    assert (v[: 10 + DELAY] == -65).all()
    since = np.arange(1, 129 - 10 - DELAY)
    rise = np.outer(1 - np.exp(-since / 10), 10 * np.linspace(0.1, 0.5, 20))
    np.testing.assert_allclose(v[10 + DELAY :, 20:], -65 + rise, atol=1e-3)
    np.testing.assert_allclose(v[10 + DELAY :, 0], -60 - 5 * np.exp(-since / 20), atol=1e-3)
    assert v[49 + DELAY, 7] == -65 and v[50 + DELAY, 7] == pytest.approx(-65 + 10 * math.exp(-1 / 20))

    assert logged[0] == ("brain", 3, "accepted", "silence brain.noise[10:40] for 27")
    assert [(each.status, each.text) for each in logged[-3:]] == [
        ("late", "set brain.noise rate=0"),
        ("accepted", "set brain.noise rate=1000"),
        ("accepted", "set brain.noise rate=0"),
    ]
    rows = [tuple(row.values()) for row in cli.rows("run", "inputs")]
    assert rows == [("brain.interventions", str(each.tick), each.status, each.text) for each in logged]
    assert cli.digest(myelin.replay("run", "again")) == cli.digest("run")
    assert cli.export("again", "inputs") == cli.export("run", "inputs")


def test_a_fork_within_a_block_inherits_those_before_it(cli):
    with myelin.start(lesionable(), "run", 410, pace="lockstep") as job, job.connect() as run:
        run.set("brain.noise[0:10]", 20, rate=0)
        run.silence("brain.noise[10:20]", 398)
        run.silence("brain.noise[20:30]", 400)
        run.step(410)
    with myelin.start_fork("run", "fork", 400, 450, pace="lockstep") as job, job.connect() as run:
        assert run.wait_until_running() and run.tick() == 400
        run.step(50)
        assert raster(run)[:, [0, 10, 20]].sum(axis=0).tolist() == [20 + DELAY, 398 + DELAY, 450]
    assert cli.digest(myelin.replay("fork", "again")) == cli.digest("fork")


def test_planned_ones_act_as_those_of_a_stepping_client(cli):
    myelin.run(lesionable(), "warm", 100, pace=False)
    with myelin.start_fork("warm", "stepped", 70, 300, pace="lockstep") as job, job.connect() as run:
        run.silence("brain.noise[0:10]", 70, until=120)
        run.silence("brain.noise[40:50]", 200)
        run.set("brain.cells", 150, i_offset=0.5, tau_m=10)
        run.step(230)
        expected = list(run.interventions())
    lesions = [("brain.noise[0:10]", 70, 120), ("brain.noise[40:50]", 200)]
    changes = [("brain.cells", 150, {"i_offset": 0.5, "tau_m": 10})]
    for pace in [False, True]:
        out = myelin.fork("warm", f"planned-{pace}", 70, 300, pace=pace, silence=lesions, set=changes)
        assert cli.digest(out) == cli.digest("stepped")
        assert cli.export(out, "probes") == cli.export("stepped", "probes")
        with myelin.connect(out) as run:
            assert list(run.interventions()) == expected
            assert raster(run)[:, [0, 10, 40]].sum(axis=0).tolist() == [250, 300, 200 + DELAY]
    assert cli.digest(myelin.replay(out, "again")) == cli.digest("stepped")
    with myelin.connect(myelin.fork(out, "next", 160, 300, pace=False)) as run:
        assert list(run.interventions()) == expected[:2] and run.info.fork.interventions_left_behind == 1


def test_bad_planned_ones_make_no_fork():
    myelin.run(lesionable(), "warm", 100, pace=False)
    for cause, options in {
        "from 70 to 299": {"silence": [("brain", 69)]},
        "the end of --silence": {"silence": [("brain", 80, 79)]},
        'unknown module "fixde"': {"silence": [("fixde", 80)]},
        "list of tuples": {"silence": ("brain", 80)},
        "takes GROUP,TICK,NAME": {"set": [("brain.cells", 80, {})]},
        "must be from 0 to 1000": {"set": [("brain.noise", 80, {"rate": -1})]},
    }.items():
        with pytest.raises(myelin.InputError, match=cause):
            myelin.fork("warm", "fork", 70, 300, pace=False, **options)
        assert not os.path.exists("fork")


def test_a_fork_says_what_it_leaves_behind(cli):
    with myelin.start(lesionable(), "run", 100, pace="lockstep") as job, job.connect() as run:
        for tick in [10, 49, 50, 90]:
            run.silence("brain.noise[0:10]", tick, until=tick + 5)
        run.step(100)
        assert run.info.fork is None
        parent = {"parent": str(run.path), "parent_id": f"{run.info.id:016x}"}
    said = cli(
        "fork", "run", "--at", 50, "--ticks", 80, "--out", "fork", "--pace", "off", "--seed", 77
    ).stderr
    assert "leaves behind 2 interventions" in said
    with myelin.connect("fork") as fork:
        assert [each.tick for each in fork.interventions()] == [10, 49]
        assert fork.info.seed == 5
        assert fork.info.fork == myelin.ForkInfo(tick=50, seed=77, interventions_left_behind=2, **parent)
        expected = {f"fork_{name}": value for name, value in fork.report()["fork"].items()}
        assert len(expected) == 5 and expected.items() <= myelin.neo.block(fork).annotations.items()
        myelin.nwb.write(fork, "fork.nwb")
    with pynwb.NWBHDF5IO("fork.nwb") as io:
        assert json.loads(io.read().get_scratch("fork", convert=False).data) == expected
    assert pynwb.validate(path="fork.nwb") == []


@pytest.mark.filterwarnings("ignore:sensor brain.interventions")
def test_bad_ones_are_refused_by_name():
    with myelin.start(lesionable(), "run", 32, pace="lockstep") as job, job.connect() as run:
        for cause, attempt in {
            "must declare interventions": lambda: run.silence("fixed", 0),
            '^unknown module "brian"': lambda: run.silence("brian", 0),
            "cannot end": lambda: run.silence("brain", 5, until=4),
            "ascending": lambda: run.silence("brain.clock", 5, neurons=[2]),
            "tau_m": lambda: run.set("brain.cells", 0, tau_n=3),
            "must be from 0 to 1000": lambda: run.set("brain.noise", 0, rate=-1),
            "not nan": lambda: run.set("brain.cells", 0, v=math.nan),
            "each of the 40": lambda: run.set("brain.cells", 0, cm=[1, 2]),
            "numbers": lambda: run.set("brain.cells", 0, cm="big"),
            "nothing to set": lambda: run.set("brain.cells", 0),
            "before the run": lambda: run.set("brain.cells", -1, cm=1),
            "the run ends": lambda: run.set("brain.cells", 32, cm=1).result(60),
        }.items():
            with pytest.raises(myelin.InputError, match=cause):
                attempt()
        run.step(32)
        assert not list(run.interventions())


def test_only_lockstep_can_do_without_a_delay():
    with pytest.raises(myelin.InputError, match="lockstep"):
        myelin.run(lesionable(0, 0), "paced", 10)
    with myelin.start(lesionable(0, 0), "run", 64, pace="lockstep") as job, job.connect() as run:
        run.step(32)
        run.set("brain.noise", run.tick(), rate=0)
        run.step(32)
    with myelin.connect("run") as run:
        assert raster(run)[:, 0].tolist() == [True] * 32 + [False] * 32


def test_they_outlive_a_killed_node_a_checkpoint_and_a_resume(cli):
    job = myelin.start(lesionable(5, 20), "run", 10_000_000, nodes=4)
    with job.connect() as run:
        assert run.wait_until_running()
        first = run.tick() + 2000
        receipts = [run.silence("brain.noise[0:10]", first), run.set("brain.cells", first, i_offset=2)]
        assert [each.result(60) for each in receipts] == ["accepted"] * 2
        wait_until(lambda: run.saved() > 100, "some ticks are saved")
        assert run.silence("brain.noise", 0).result(60) == "late"
        leader = cli.leader("run")
        os.kill(leader["pid"], signal.SIGKILL)
        second = run.tick() + 2000
        assert run.set("brain.noise[40:50]", second, rate=0).result(60) == "accepted"
        wait_until(lambda: run.saved() > max(second, 4096) + 500, "a checkpoint has them")
        job.stop()
        end = run.saved() + 100
    with myelin.connect(myelin.resume("run", end)) as run:
        fired = raster(run)
    assert fired[:, 0].sum() == first + 20 and fired[:, 40].sum() == second + 20 and fired[:, 20].all()
    assert fired[-100:, 52:].any(axis=0).all() and not fired[: first + 20, 52:].any()
    assert cli.digest(myelin.replay("run", "again")) == cli.digest("run")
