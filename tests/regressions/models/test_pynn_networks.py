"""A PyNN script gets the network that it describes, whatever it does to the description afterwards."""

import io
import multiprocessing
import os
from pathlib import Path

import myelin
import myelin.pynn as sim
import neo
import numpy as np
import pytest
from myelin.pynn import spike_feed, translation
from pyNN.recording import files
from pynn_helpers import cells_of, fresh_network, model_tables, synapses, trains, voltage  # noqa: F401


def stdp(w_max, **synapse):
    return sim.STDPMechanism(sim.SpikePairRule(), sim.AdditiveWeightDependence(w_max=w_max), **synapse)


def weights(projection):
    return np.array(projection.get("weight", "list", with_address=False))


def loaded(text, synapse_type=None):
    cells = cells_of(4)
    return sim.Projection(cells, cells, sim.FromFileConnector(io.StringIO(text)), synapse_type)


def test_a_projection_keeps_its_source_assembly_and_its_mechanism():
    sources, rule = cells_of(1) + cells_of(1), stdp(1, weight=0.5)
    first = sim.Projection(sources, cells_of(2), sim.AllToAllConnector(), rule)
    assert first.pre is sources
    before = model_tables()["projection"]
    sources += cells_of(1)
    rule.weight_dependence = sim.GutigWeightDependence(w_max=2, mu_plus=0.3)
    second = sim.Projection(sources, cells_of(2), sim.AllToAllConnector(), rule)
    assert model_tables()["projection"][:2] == before
    assert (first.shape, second.shape) == ((2, 2), (3, 2))
    assert set(second.get("mu_plus", "list", with_address=False)) == {0.3}


def test_an_old_projection_gives_only_the_weights_of_its_last_moment():
    inputs = sim.Population(1, sim.SpikeSourcePoisson(rate=100))
    read, unread = (
        sim.Projection(inputs, cells_of(1, i_offset=2), sim.FromListConnector([(0, 0)]), stdp(1, weight=0.5))
        for _ in range(2)
    )
    sim.run(100)
    weights(unread)
    sim.run(100)
    last = weights(read)
    sim.setup(timestep=1.0, threads=1)
    sim.run(100)
    assert weights(read) == last != 0.5
    for call in (lambda: weights(unread), lambda: read.set(delay=2)):
        with pytest.raises(ValueError, match="before the last setup"):
            call()


def test_an_old_current_source_keeps_its_recording():
    source = sim.DCSource(amplitude=0.5, start=5)
    source.inject_into(cells_of(1))
    sim.run(20)
    before = source.get_data().magnitude
    sim.setup(timestep=1.0)
    assert np.array_equal(source.get_data().magnitude, before)


@pytest.mark.parametrize("drawn", [("normal", (0.5, 0.05)), ("lognormal", (-0.7, 0.05))])
@pytest.mark.parametrize("bound", [{"w_max": 0.51}, {"w_min": 0.49}])
def test_a_bound_that_is_set_later_does_not_clip_drawn_weights(drawn, bound):
    rule = stdp(1, weight=sim.RandomDistribution(*drawn, rng=sim.NumpyRNG(1)))
    plastic = sim.Projection(cells_of(20), cells_of(20), sim.AllToAllConnector(), rule)
    assert plastic.native
    plastic.set(**bound)
    assert np.std(weights(plastic)) > 0.02
    with pytest.raises(ValueError, match="not between w_min"):
        sim.run(1)


def test_a_weight_at_its_bound_in_single_precision_is_taken():
    rule = stdp(0.1, weight=float(np.float32(0.1)))
    plastic = sim.Projection(cells_of(1), cells_of(1), sim.AllToAllConnector(), rule)
    sim.run(1)
    assert 0.0999 < weights(plastic) <= 0.1


@pytest.mark.parametrize("receptor", ["excitatory", "inhibitory"])
def test_repeated_synapses_keep_their_places_while_they_learn(receptor):
    rng = np.random.default_rng(1)
    rows = np.column_stack(
        [*rng.integers(0, 4, (2, 200)), 0.001 * rng.uniform(size=200) ** 4, rng.integers(1, 3, 200)]
    )
    inputs = sim.Population(4, sim.SpikeSourcePoisson(rate=50))
    first, second = (sim.Population(2, sim.IF_cond_exp(i_offset=2)) for _ in range(2))
    rule = sim.STDPMechanism(
        sim.SpikePairRule(A_plus=1e-4, A_minus=1e-4), sim.AdditiveWeightDependence(w_max=0.001)
    )
    plastic = sim.Projection(
        inputs, second + first, sim.FromListConnector(rows), rule, receptor_type=receptor
    )
    before = weights(plastic)
    for _ in range(2):
        sim.run(200)
        sim.end()
        assert 0 < np.abs(weights(plastic) - before).max() < 1e-5


def test_a_files_parameters_of_plasticity_count():
    rule = sim.TsodyksMarkramSynapse(U=0.5)
    header = "# columns = ['i', 'j', 'weight', 'U']\n"
    assert loaded(header + "0 1 2 0.25\n1 0 2 0.25\n", rule).get("U", "list") == [(0, 1, 0.25), (1, 0, 0.25)]
    assert model_tables()["projection"][0]["plasticity"]["U"] == 0.25
    with pytest.raises(NotImplementedError, match="U must be one number"):
        loaded(header + "0 1 2 0.25\n1 0 2 0.5\n", rule)


@pytest.mark.parametrize(
    "text",
    [
        '"i","j","weight","delay"\n"0","1","2","3"\n',
        '"0" "1" "2.0" "3"\n',
        "# made on Monday\n#3 3 1 1\n0 1 2.0 3\n",
        "# the weight is in nA and the delay in ms\nj,i,weight,delay\n1,0,2,3\n",
        "# columns = ['j', 'i', 'weight', 'delay']\n1 0 2 3\n# columns = ['j', 'i', 'weight', 'delay']\n",
    ],
)
def test_a_connection_file_loads_as_it_reads(text):
    assert synapses(loaded(text)) == [(0, 1, 2, 3)]


@pytest.mark.parametrize(
    ("text", "named"),
    [
        ('"","i","j","weight","delay"\n"1",0,1,2,3\n', "5 columns"),
        ("(0, 1, 0.5, 2)\n", "could not convert"),
        ("kind,i,j,weight,delay\nexc,0,1,0.5,2\n", "could not convert"),
        ("no synapses here\n", "no is not a valid"),
        ("0,1,2,3\n1,1,0.5,2\n", "pandas"),
        ("0,1\n1,1\n", "pandas"),
        ("# post_id pre_id w d\n0 1 0.5 2\n", "words of its own"),
        ("# to from strength (nA) latency (ms)\n0 1 0.5 2\n", "words of its own"),
        (
            "# i j weight delay\n0 1 0.5 2\n# columns = ['j', 'i', 'weight', 'delay']\n0 1 0.5 2\n",
            "two headers",
        ),
        ("1 1 0.5 2\n# j i weight delay\n0 1 0.5 2\n", "before its header"),
    ],
)
def test_a_doubtful_connection_file_is_refused(text, named):
    with pytest.raises(ValueError, match=named):
        loaded(text)


def test_saved_inhibitory_conductances_inhibit_in_a_model():
    cells = sim.Population(2, sim.IF_cond_exp())

    def inhibition(connector):
        return sim.Projection(
            cells, cells, connector, sim.StaticSynapse(weight=0.5), receptor_type="inhibitory"
        )

    saved = inhibition(sim.OneToOneConnector())
    saved.save("all", "saved.txt")
    assert synapses(inhibition(sim.FromFileConnector("saved.txt"))) == synapses(saved)
    assert files.StandardTextFile("saved.txt", "r").get_metadata() == {
        "columns": ["i", "j", "weight", "delay"]
    }
    model = sim.to_model()
    index = model.project(cells.group, cells.group, myelin.from_file("saved.txt"))
    assert model.synapses(index).weight.tolist() == model.synapses(0).weight.tolist() == [-0.5, -0.5]

    saved_text = Path("saved.txt").read_text()
    Path("saved.txt").write_text(saved_text * 2)
    assert len(model.synapses(index)) == 4
    Path("saved.txt").write_text(saved_text + saved_text.replace("# inhibitory", ""))
    with pytest.raises(ValueError, match=r"saved\.txt:4: a second header"):
        model.synapses(index)


def test_spike_times_that_come_in_portions_all_fire(monkeypatch):
    monkeypatch.setattr(spike_feed, "_SPIKES_AT_ONCE", 16)
    rng = np.random.default_rng(1)

    def draw(cells):
        return [np.flatnonzero(rng.uniform(size=300) < rng.uniform()) + 1.0 for _ in range(cells)]

    first, second = draw(5), draw(3)
    sources, others = (
        sim.Population(len(each), sim.SpikeSourceArray(spike_times=each)) for each in (first, second)
    )
    sources.record("spikes")
    for trial in range(2):
        sources.set(spike_times=first)
        sim.run(100)
        changed = [*draw(1), np.array([250.0])]
        sources[1:3].set(spike_times=changed)
        sim.run(100)
        others.record("spikes")  # the first time, this repeats the trial
        sim.run(100)
        expected = [each.tolist() for each in first]
        expected[1:3] = [[*old[old <= 100], *new[new > 100]] for old, new in zip(first[1:3], changed)]
        assert trains(sources) == expected
        assert trains(others) == [each[each > (0 if trial else 200)].tolist() for each in second]
        sim.reset()


def test_more_spike_times_than_a_model_file_holds():
    sources = sim.Population(2, sim.SpikeSourceArray(spike_times=np.arange(1.0, 3_000_000)))
    sources.record("spikes")
    sim.run(50)
    sources.set(spike_times=np.arange(2.0, 6_000_000, 2))
    sim.run(50)
    assert sources.mean_spike_count() == 75


def test_a_step_current_acts_alike_in_the_model_and_outside_it(monkeypatch):
    def response():
        sim.setup(timestep=1.0, threads=1)
        cells = cells_of(10)
        times = np.arange(0.0, 60, 3)
        sources = [sim.StepCurrentSource(times=times, amplitudes=np.sin(times / 9 + k)) for k in range(2)]
        sources[0].inject_into(cells[::2])
        sources[1].inject_into(cells[2:])
        cells.record("v")
        sim.run(31)
        sources[0].amplitudes = np.cos(times)
        sim.run(49)
        return voltage(cells)

    inside = response()
    monkeypatch.setattr(translation, "_MOST_STIMULI", 30)
    np.testing.assert_allclose(response(), inside, atol=1e-3)


def test_each_stretch_of_a_signal_has_its_own_interval():
    cell = cells_of(1, i_offset=0.5)
    for interval in (4, 6):
        cell.record("v", sampling_interval=interval)
        sim.run(12)
        cell.record(None)
    (signal,) = cell.get_data(clear=True).segments[0].analogsignals
    assert signal.times.magnitude[~np.isnan(signal.magnitude[:, 0])].tolist() == [0, 4, 8, 12, 18, 24]
    cell.record("v", sampling_interval=5)
    sim.run(10)
    assert cell.get_data().segments[0].analogsignals[0].times.magnitude.tolist() == [24, 29, 34]


def test_one_file_under_several_names_holds_all_that_is_recorded_to_it():
    for file in ("data.pkl", "./data.pkl", neo.io.PickleIO("data.pkl")):
        cells_of(1, i_offset=1).record("spikes", to_file=file)
    with pytest.raises(TypeError, match="to_file"):
        cells_of(1).record("spikes", to_file=io.BytesIO())
    sim.run(50)
    sim.end()
    assert len(neo.io.PickleIO("data.pkl").read_block().segments[0].spiketrains) == 3


def count_spikes(current, barrier, results):
    start = myelin.running.start

    def start_together(*arguments, **options):
        barrier.wait(120)  # each has chosen its folder
        return start(*arguments, **options)

    myelin.running.start = start_together
    sim.setup(timestep=1.0, out="runs", threads=1)
    cell = cells_of(1, i_offset=current)
    cell.record("spikes")
    try:
        sim.run(100)
    finally:
        results.put((current, cell.mean_spike_count()))
        sim.end()


def test_workers_that_share_a_folder_get_a_run_each():
    context = multiprocessing.get_context("fork")
    barrier, results = context.Barrier(2), context.Queue()
    workers = [context.Process(target=count_spikes, args=(each, barrier, results)) for each in (0, 1)]
    for worker in workers:
        worker.start()
    counts = dict(results.get(timeout=300) for _ in workers)
    for worker in workers:
        worker.join()
    assert counts == {0: 0, 1: 3}
    assert sorted(os.listdir("runs")) == ["run-0", "run-1"]


def test_weights_can_be_set_after_their_bound_was_lowered():
    drawn = sim.RandomDistribution("uniform", (0, 0.01), rng=sim.NumpyRNG(1))
    rule = sim.STDPMechanism(sim.SpikePairRule(), sim.AdditiveWeightDependence(w_max=0.01), weight=drawn)
    cells = sim.Population(10, sim.IF_cond_exp())
    projection = sim.Projection(cells, cells, sim.AllToAllConnector(), rule)
    halves = projection.get("weight", "array") * 0.49
    projection.set(w_max=0.005)
    projection.set(weight=halves)
    sim.run(10)
    np.testing.assert_allclose(projection.get("weight", "array"), halves, atol=1e-7)


def test_a_comment_that_names_the_populations_is_no_header(tmp_path):
    file = tmp_path / "synapses.txt"
    file.write_text(
        "# columns = ['i', 'j', 'weight', 'delay']\n# pre = layer_4, post = layer_23\n0 1 0.5 2\n"
    )
    cells = sim.Population(3, sim.IF_curr_exp())
    loaded = sim.Projection(cells, cells, sim.FromFileConnector(str(file)))
    assert loaded.get(["weight", "delay"], "list") == [(0, 1, 0.5, 2)]
