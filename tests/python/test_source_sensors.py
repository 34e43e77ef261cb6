"""Sensors of rates and of spikes."""

import os
import signal

import myelin
import myelin.nwb
import numpy as np
import pynwb
import pytest
from harness import wait_until


def fired(run):
    return [pair for batch in run.spikes(follow=False) for pair in zip(batch.tick, batch.neuron)]


@pytest.mark.parametrize("split", ["off", "eye=3"])
def test_rates_add_to_the_sources_own_and_hold(cli, split):
    model = myelin.Model(seed=1)
    on = model.module("eye").population("on", 4000, "SpikeSourcePoisson", params={"rate": 100})
    model.sensor("camera", on, kind="rate", channels=4, gain=10, deadline=1, delay=5)
    with myelin.start(model, "run", 96, pace="lockstep", split=split) as job, job.connect() as run:
        run.step(20, {"camera": [0, 40, -1e30, 1e30]})
        run.step(30)
        run.step(46, {"camera": [0, 0, 0, -10]})
    with myelin.connect("run") as run:
        ticks, neurons = np.array(fired(run)).T
        assert [each.values[1] for each in run.inputs()] == [40] * 20 + [0] * 46
    for start, stop, rates in ((0, 5, [100] * 4), (5, 55, [100, 500, 0, 1000]), (55, 96, [100, 100, 100, 0])):
        counts = np.bincount(neurons[(ticks >= start) & (ticks < stop)] // 1000, minlength=4)
        np.testing.assert_allclose(counts / (stop - start), rates, rtol=0.15)
    assert cli.digest(myelin.replay("run", "again")) == cli.digest("run")
    assert cli.export("again", "inputs") == cli.export("run", "inputs")


@pytest.mark.parametrize("split", ["off", "eye=3"])
def test_spikes_fire_once_after_the_delay(cli, split):
    model = myelin.Model()
    eye = model.module("eye")
    listed = eye.population("listed", 2, "SpikeSourceArray", params={"spike_ticks": [[3], [4]]})
    pixels = eye.population("pixels", 20_000, "SpikeSourceArray")
    model.sensor("events", pixels, kind="spikes", deadline=1, delay=3)
    model.sensor("both", listed, kind="spikes", channels=1, deadline=0, delay=4)
    with myelin.start(model, "run", 32, pace="lockstep", split=split) as job, job.connect() as run:
        for wrong in ([20_000], [-1], [0.5]):
            with pytest.raises(myelin.InputError, match="indices"):
                run.step(1, {"events": wrong})
        run.step(1, {"events": [19_999, 0, 8192, 0], "both": [0]})
        run.step(2, {"events": [64]})
        run.step(29, {"events": []})
    with myelin.connect("run") as run:
        assert fired(run) == [(3, 0), (3, 2), (3, 8194), (3, 20_001), (4, 0), (4, 1), (4, 66), (5, 66)]
    rows = cli.rows("run", "inputs")
    assert len(rows) == 33 and rows[0]["values"] == "19999 0 8192 0" and rows[-1]["values"] == ""
    assert cli.digest(myelin.replay("run", "again")) == cli.digest("run")


def test_a_camera_loses_no_event_with_a_member(cli):
    model = myelin.Model(seed=2)
    eye = model.module("eye")
    pixels = eye.population("pixels", 640 * 480, "SpikeSourceArray")
    glow = eye.population("glow", 64, "SpikeSourcePoisson", record=False)
    relay = model.module("lgn").population("relay", 64, "IF_curr_delta")
    model.project(glow, relay, myelin.one_to_one(), weight=20, delay=4)
    model.sensor("camera", pixels, kind="spikes", deadline=5, delay=20)
    model.sensor("light", glow, kind="rate", deadline=5, delay=20)
    random = np.random.default_rng(1)
    job = myelin.start(model, "run", 10_000_000, nodes=4)
    with job.connect() as run:
        assert run.wait_until_running()
        first = run.tick() + 1500
        sent = {first + k: random.integers(0, 640 * 480, 1000) for k in range(600)}
        receipts = [run.send("camera", tick, events) for tick, events in sent.items()]
        run.send("light", first, [200])
        leader = cli.leader("run")
        wait_until(lambda: run.tick() > first + 200, "the events are under way")
        os.kill(leader["pid"], signal.SIGKILL)
        accepted = [tick for tick, receipt in zip(sent, receipts) if receipt.result(60) == "accepted"]
        wait_until(lambda: run.saved() > first + 620, "they have acted")
        job.stop()
        logged = {each.tick: each.values for each in run.inputs() if each.sensor == "camera"}
        spikes = [(batch.tick, batch.neuron) for batch in run.spikes("eye")]
    assert logged.keys() == sent.keys() and all((logged[tick] == sent[tick]).all() for tick in sent)
    assert accepted[-100:] == list(sent)[-100:]
    ticks, neurons = map(np.concatenate, zip(*spikes))
    np.testing.assert_array_equal(neurons, np.concatenate([np.unique(sent[tick]) for tick in accepted]))
    np.testing.assert_array_equal(np.unique(ticks), np.array(accepted) + 20)
    assert cli.digest(myelin.replay("run", "again")) == cli.digest("run")


def test_a_sensor_needs_sources_of_its_kind():
    for cell, options, cause in (
        ("IF_curr_exp", {"kind": "rate"}, "drives a SpikeSourcePoisson"),
        ("SpikeSourcePoisson", {"kind": "spikes"}, "drives a SpikeSourceArray"),
        ("SpikeSourcePoisson", {"kind": "rates"}, '"rate"'),
        ("SpikeSourceArray", {"kind": "spikes", "gain": 2}, "no gain"),
    ):
        model = myelin.Model()
        model.sensor("s", model.module("m").population("p", 4, cell), deadline=1, delay=2, **options)
        with pytest.raises(myelin.InputError, match=cause):
            myelin.check(model)


def test_nwb_has_a_row_for_each_event():
    model = myelin.Model()
    pixels = model.module("eye").population("pixels", 9, "SpikeSourceArray")
    model.sensor("events", pixels, kind="spikes", deadline=0, delay=1)
    with myelin.start(model, "run", 5, pace="lockstep") as job, job.connect() as run:
        run.step(2, {"events": [7, 3]})
        run.step(3, {"events": []})
    with myelin.connect("run") as run:
        myelin.nwb.write(run, "run.nwb")
    with pynwb.NWBHDF5IO("run.nwb") as file:
        series = file.read().stimulus["sensor_events"]
        assert series.data[:].tolist() == [7, 3, 7, 3]
        assert series.timestamps[:].tolist() == [0, 0, 0.001, 0.001]
