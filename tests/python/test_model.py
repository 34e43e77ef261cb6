"""Building, checking and running models."""

import resource
from pathlib import Path

import myelin
import numpy as np
import pytest
from harness import wait_until
from networks import loop_model, spike_rows


def one_population(size=3, cell="IF_curr_delta", **keys):
    model = myelin.Model()
    return model, model.module("m").population("p", size, cell, **keys)


def test_lists_stimuli_and_numpy_values_arrive_in_their_ticks():
    model = myelin.Model(np.int64(1))
    module = model.module("m")
    source = module.population("in", 2, "SpikeSourceArray", params={"spike_ticks": [np.array([3]), (5,)]})
    cells = module.population("cells", np.int32(6), "IF_curr_delta", params={"tau_refrac": np.float32(0)})
    model.project(source, cells[1:][:3], myelin.listed([0, 1], [2, 0], 20, [4, 255]))
    model.current(cells[-1], 100, start=10, stop=11, every=200)
    model.poisson(cells[4], rate=1e6, weight=1, start=50, stop=51)
    with myelin.connect(myelin.run(model, "a run", 300, pace=False)) as run:
        fired = [(tick, neuron) for tick, _, population, neuron in spike_rows(run) if population == "cells"]
    assert fired == [(7, 3), (10, 5), (50, 4), (210, 5), (260, 1)]


def test_a_sequence_gives_each_neuron_its_own_value():
    model, cells = one_population(params={"i_offset": [0, 0.5, 0]}, initial={"v": np.array([-65, -65, -55])})
    model.probe(cells)
    with myelin.connect(myelin.run(model, "run", 1, pace=False)) as run:
        (batch,) = run.probes()
    decay = np.exp(-1 / 20)
    np.testing.assert_allclose(batch.values[0], [[-65, -65 + 10 * (1 - decay), -65 + 10 * decay]], rtol=1e-6)


def test_a_saved_model_gives_the_same_synapses_and_spikes(cli):
    model = loop_model()
    model.project("eye.noise", "motor", myelin.listed([1, 2], [3, 4], [0.5, -1.5], 3))
    cli.run(model.save("brain.toml"), "saved", 500)
    myelin.run(model, "direct", 500, pace=False, nodes=4, threads=1, copies=1, link_delay="0.1+0.1")
    assert cli.digest("direct") == cli.digest("saved")
    for projection in (1, 2):
        rows = [row for row in cli.rows("saved", "synapses") if row["projection"] == str(projection)]
        synapses = model.synapses(projection)
        assert len(synapses) == len(rows) > 0
        for column in ("source", "target", "weight", "delay"):
            assert getattr(synapses, column).tolist() == [np.float32(row[column]) for row in rows]
    assert myelin.check(model, nodes=4) == cli("check", "brain.toml", "--nodes", 4).stdout
    far = cli("check", "brain.toml", "--even", "--round-trip", 3).stdout
    assert myelin.check(model, even=True, round_trip=3) == far


def test_a_stopped_run_resumes_to_the_same_record(cli):
    with myelin.start(loop_model(), "run", 10_000_000, seed=9) as job, job.connect() as run:
        wait_until(lambda: run.saved() > 0, "something is saved")
        with pytest.raises(TimeoutError):
            job.wait(0.01)
        job.stop()
    ticks = cli.status("run")["saved_ticks"] + 100
    myelin.resume("run", ticks)
    assert cli.digest("run") == cli.digest(myelin.run(loop_model(), "whole", ticks, seed=9, pace=False))


def test_an_exception_stops_the_run(cli):
    with pytest.raises(ZeroDivisionError), myelin.start(loop_model(), "run", 10_000_000) as job:
        _ = 1 / 0
    assert job.done() and not cli.processes()


@pytest.mark.parametrize(
    ("keys", "cause"),
    [
        ({"params": {"tau_n": 1}}, r'test_model.py:\d+: population "p": .*"tau_n"; did you mean "tau_m"\?'),
        ({"params": {"cm": [1, 2]}}, "an array of 3"),
        ({"params": {"cm": [1, 2, -3]}}, "cm must be"),
        ({"cell": 'x"\n[[module]]'}, "unknown cell"),
        ({"size": 0}, "size must be"),
    ],
)
def test_the_loader_refuses_a_bad_model_and_nothing_is_created(keys, cause):
    model, _ = one_population(**keys)
    for attempt in (lambda: myelin.check(model), lambda: myelin.run(model, "run", 10)):
        with pytest.raises(myelin.InputError, match=cause):
            attempt()
    assert not Path("run").exists()


def test_a_mistake_outside_every_table_is_blamed_on_none():
    model = myelin.Model(seed=2**64)
    model.module("m").population("cells", 4, "IF_curr_exp", params={"i_offset": [1.0, 2.0, 3.0, 4.0]})
    with pytest.raises(myelin.InputError) as refusal:
        myelin.check(model)
    assert str(refusal.value).split("\n    ")[1:] == ["model = myelin.Model(seed=2**64)"]


def test_other_mistakes_are_named():
    model, cells = one_population()
    myelin.run(model, "run", 10, pace=False)
    for attempt, cause in [
        (lambda: myelin.start(model, "run", 10), "already holds a run"),
        (lambda: myelin.start(model, "other", 10, node=4), "--node"),
        (lambda: myelin.start("missing.toml", "other", 10), "missing.toml"),
        (lambda: myelin.resume("run", 5), "already saved"),
        (lambda: myelin.listed([0, 1], [0, 1, 2], 1, 1), "equal length"),
        (lambda: cells[::-1], "ascending"),
    ]:
        with pytest.raises(myelin.InputError, match=cause):
            attempt()
    model.project(cells, cells, myelin.listed([0], [0], 1, 1.5))
    with pytest.raises(myelin.InputError, match=r"delay.*1\.5"):
        myelin.check(model)


def test_a_noise_current_gives_the_free_potential_its_known_spread():
    model, cells = one_population(2000, "IF_curr_exp", params={"v_thresh": 1e3})
    model.noise(cells, mean=0.25, sd=0.5, interval=4)
    model.probe(cells, "v")
    with myelin.connect(myelin.run(model, "run", 200, pace=False)) as run:
        v = list(run.probes())[-1].values[0][-1]
    # Through 20 megaohms, and at the end of an interval.
    np.testing.assert_allclose([v.mean(), v.std()], [-60, 10 * np.sqrt(np.tanh(4 / 20 / 2))], atol=0.25)


def test_a_save_that_fails_leaves_the_earlier_file():
    earlier = loop_model().save("brain.toml").read_bytes()
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (len(earlier) // 2, limits[1]))
    try:
        with pytest.raises(OSError, match="too large"):
            loop_model().save("brain.toml")
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert Path("brain.toml").read_bytes() == earlier
    assert not list(Path().glob("*partial*"))


@pytest.mark.parametrize("earlier", [None, b"# short", b"# long" * 1000], ids=["none", "short", "long"])
def test_a_save_that_fails_puts_another_text_back(earlier):
    file = Path("brain.toml")
    if earlier:
        file.write_bytes(earlier)
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (50, limits[1]))
    try:
        with pytest.raises(OSError, match="too large"):
            loop_model().save(file)
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert (file.read_bytes() if file.exists() else None) == earlier


def test_a_save_reaches_a_hard_link_and_leaves_nothing_of_a_longer_text():
    Path("brain.toml").write_text("# long" * 1000)
    Path("link.toml").hardlink_to("brain.toml")
    loop_model().save("brain.toml")
    assert Path("link.toml").read_text() == loop_model().save("other.toml").read_text()


def test_a_save_keeps_a_link_and_the_mode_of_its_file():
    Path("private.toml").touch(0o600)
    Path("brain.toml").symlink_to("private.toml")
    assert loop_model().save("brain.toml").is_symlink()
    assert Path("private.toml").read_text() == loop_model().save("other.toml").read_text()
    assert Path("private.toml").stat().st_mode & 0o777 == 0o600


def test_arithmetic_on_delays_does_not_wrap_around():
    model = myelin.Model()
    cells = model.module("main").population("cells", 1, "IF_curr_exp")
    model.project(cells, cells, myelin.listed([0], [0], 1, 20))
    delay = model.synapses(0).delay
    assert ((delay * 15).tolist(), (delay - 21).tolist()) == ([300], [-1])
