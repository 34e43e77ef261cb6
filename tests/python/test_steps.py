"""Steps within the tick, in every reader, export and report."""

import json

import h5py
import myelin
import myelin.neo
import myelin.nwb
import numpy as np
import pytest

# Tick, module, neuron and step, and the end of that step in ms.
SPIKES = [
    (3, 0, 0, 4, 3.5),
    (3, 0, 0, 9, 4.0),
    (3, 0, 1, 0, 3.1),
    (3, 1, 0, 0, 4.0),
    (3, 2, 0, 0, 3.0625),
    (40, 0, 1, 2, 40.3),
]
EVERY = [0.1, 0.3, None, 50]


def clockwork():
    """Its cells' voltages rise by 1, 2, 3 and 4 mV in each ms, and so tell the time."""
    model = myelin.Model(step=0.1)
    fine = model.module("fine", interventions={"deadline": 0, "delay": 0})
    source = fine.population("in", 2, "SpikeSourceArray", params={"spike_ticks": [[3.4, 3.9], [3, 40.2]]})
    ramps = {"tau_m": 1e9, "v_rest": 0, "v_thresh": 1000, "i_offset": [1, 2, 3, 4]}
    cells = fine.population("cells", 4, "IF_curr_delta", params=ramps, initial={"v": 0})
    for name, step in [("whole", 1), ("odd", 1 / 16)]:
        model.module(name, step=step).population("in", 1, "SpikeSourceArray", params={"spike_ticks": [[3]]})
    model.project(source, cells, myelin.listed(0, [0, 1, 2], 0, [1.1, 30.7, 255]))
    for every in EVERY:
        model.probe(cells, every=every)
    return model


@pytest.fixture
def run():
    with myelin.connect(myelin.run(clockwork(), "run", 110, pace=False, split="fine=3", threads=1)) as run:
        yield run


def test_spikes_have_their_steps_in_every_format(cli, run):
    batches = list(run.spikes())
    columns = ((b.tick, b.module, b.neuron, b.step, run.info.spike_times(b)) for b in batches)
    assert [row for each in columns for row in zip(*each)] == SPIKES
    names = [module.name for module in run.info.modules]
    assert cli.export("run", "spikes").splitlines() == [
        "tick,module,population,neuron,step",
        *(f"{tick},{names[module]},in,{neuron},{step}" for tick, module, neuron, step, _ in SPIKES),
    ]
    nest = cli.export("run", "spikes", "--format", "nest").splitlines()[3:]
    assert nest == ["8\t3.062500", "2\t3.100", "1\t3.500", "1\t4.000", "7\t4.000", "2\t40.300"]
    cli.export("run", "spikes", "--format", "sonata", "--output", "spikes.h5")
    with h5py.File("spikes.h5") as file:
        assert file["spikes/fine.in/timestamps"][:].tolist() == [3.1, 3.5, 4.0, 40.3]
        assert file["spikes/fine.in/node_ids"][:].tolist() == [1, 0, 0, 1]
    trains = [train.magnitude.tolist() for train in myelin.neo.block(run).segments[0].spiketrains]
    assert trains == [[3.5, 4.0], [3.1, 40.3], [], [], [], [], [4.0], [3.0625]]
    myelin.nwb.write(run, "run.nwb")
    with h5py.File("run.nwb") as file:
        assert 1000 * file["units/spike_times"][:] == pytest.approx(np.concatenate(trains))


@pytest.mark.parametrize(("start", "stop"), [(0, 110), (7, 40)])
def test_probes_sample_as_often_as_they_say(cli, run, start, stop):
    signals = myelin.neo.block(run, start=start, stop=stop).segments[0].analogsignals
    myelin.nwb.write(run, "run.nwb", start=start, stop=stop)
    samples = 0
    for probe, (every, signal) in enumerate(zip(EVERY, signals, strict=True)):
        ends = np.arange(10 * start + 1, 10 * stop + 1)
        times = ends[ends % round(10 * (every or 1)) == 0] / 10
        voltages = np.outer(times, [1, 2, 3, 4])
        samples += voltages.size
        assert run.info.sample_times(probe, start, stop).tolist() == times.tolist()
        np.testing.assert_allclose(signal.magnitude, voltages, rtol=1e-4)
        np.testing.assert_allclose(signal.times.magnitude, times)
        with h5py.File("run.nwb") as file:
            data, first = (file[f"acquisition/probe_{probe}/{name}"] for name in ["data", "starting_time"])
            np.testing.assert_allclose(data[:], voltages, rtol=1e-4)
            np.testing.assert_allclose(first[()] + np.arange(len(data)) / first.attrs["rate"], times / 1000)
    rows = cli.rows("run", "probes", "--from", start, "--to", stop)
    assert len(rows) == samples
    for row in rows:
        ms = int(row["tick"]) + (int(row["step"]) + 1) / 10
        assert float(row["value"]) == pytest.approx(ms * (int(row["neuron"]) + 1), rel=1e-4)


def test_delays_are_read_in_ms(cli, run):
    assert [row["delay"] for row in cli.rows("run", "synapses")] == ["1.1", "30.7", "255"]
    assert run.synapses(0).delay.tolist() == clockwork().synapses(0).delay.tolist() == [1.1, 30.7, 255]


def test_a_change_acts_from_its_step_and_is_replayed(cli):
    with myelin.start(clockwork(), "run", 10, pace="lockstep", threads=1) as job, job.connect() as run:
        run.set("fine.in", 0, spike_ticks=[[5.7], [6]])
        run.set("fine.cells[0:1]", 2.5, i_offset=0)
        with pytest.raises(myelin.InputError, match=r"0\.1 ms steps, and 2\.55 is not"):
            run.set("fine.cells", 2.55, i_offset=0)
        run.step(10)
    cli("replay", "run", "--out", "again")
    for name in ["run", "again"]:
        spikes = cli.rows(name, "spikes", "--module", "fine")
        assert [(row["tick"], row["step"]) for row in spikes] == [("5", "7"), ("6", "0")]
        assert float(cli.rows(name, "probes", "--from", 9)[0]["value"]) == pytest.approx(2.5, abs=1e-3)


def test_a_forks_change_acts_from_its_step(cli):
    myelin.run(clockwork(), "run", 3, pace=False, threads=1)
    for time, refusal in [(2.55, "2.55 is not"), (1.9, "at least 2"), (10.0, "under 10")]:
        with pytest.raises(myelin.InputError, match=refusal):
            myelin.fork("run", "fork", 2, 10, pace=False, set=[("fine.cells", time, {"i_offset": 0})])
    # Of the spikes that arrive in the steps from 4.5 and 5 ms, only the second has the new weight.
    changes = {"set": [("fine.cells", 2.5, {"i_offset": 0})], "set_projection": [(0, 4.6, {"weights": 10})]}
    myelin.fork("run", "fork", 2, 10, pace=False, threads=1, **changes)
    assert float(cli.rows("fork", "probes", "--from", 9)[0]["value"]) == pytest.approx(12.5, abs=1e-3)


def test_the_digest_tells_steps_apart(cli):
    for name, time in [("one", 1.1), ("other", 1.2)]:
        model = myelin.Model(step=0.1)
        model.module("m").population("in", 1, "SpikeSourceArray", params={"spike_ticks": [[time]]})
        myelin.run(model, name, 5, pace=False, threads=1)
    assert cli.digest("one") != cli.digest("other")


def test_check_counts_every_spike_and_cuts_no_short_delay(cli):
    model = myelin.Model(step=0.1)
    module = model.module("m")
    fast = module.population("fast", 100, "SpikeSourcePoisson", params={"rate": 1000})
    near, far = (module.population(name, 100, "IF_curr_exp") for name in ["near", "far"])
    model.project(fast, near, myelin.fixed_outdegree(9), weight=0, delay=myelin.normal(0.5, 0.2))
    model.project(near, near, myelin.listed(0, [0, 1], 0, [0.1, 40]))
    model.project(fast, far, myelin.one_to_one(), weight=0, delay=1)
    model.project(far, far, myelin.one_to_one(), weight=0, delay=0.9)
    pulsed = model.module("pulsed").population("cells", 100, "IF_curr_delta", params={"tau_refrac": 0})
    model.current(pulsed, 1000, start=100.5, stop=200.5, every=1000)
    checked = json.loads(cli("check", model.save("model.toml"), "--json", "--split", "m=4").stdout)["modules"]
    assert [part["neurons"] for part in checked["m"]["parts"]] == [200, 100]
    assert checked["m"]["spikes_per_s"] == pytest.approx(100_000, rel=0.05)
    assert checked["pulsed"]["spikes_per_s"] == pytest.approx(100_000, rel=0.15)
