"""Each of PyNN's connectors honours its arguments, and get() and set() agree."""

import io
from pathlib import Path

import myelin.pynn as sim
import numpy as np
import pytest
from pyNN.connectors import IndexBasedExpression, MapConnector
from pyNN.parameters import LazyArray, Sequence
from pyNN.recording import files
from pynn_helpers import (
    cells_of,
    fresh_network,  # noqa: F401
    model_tables,
    pairs,
    synapses,
    trains,
)


@pytest.mark.parametrize(
    ("connector", "rule"),
    [
        (sim.AllToAllConnector(), "all_to_all"),
        (sim.OneToOneConnector(), "one_to_one"),
        (sim.FixedProbabilityConnector(0.3), {"probability": 0.3}),
        (sim.FixedNumberPreConnector(3, with_replacement=True), {"fixed_indegree": 3}),
        (sim.FixedNumberPostConnector(3, with_replacement=True), {"fixed_outdegree": 3}),
        (sim.FixedTotalNumberConnector(17), {"fixed_total": 17}),
        (sim.FixedNumberPreConnector(3), None),
        (sim.AllToAllConnector(allow_self_connections=False), None),
        (sim.DistanceDependentProbabilityConnector("d < 2"), None),
        (sim.FromListConnector([]), None),
    ],
)
def test_a_connector_is_native_only_if_it_means_the_same_and_get_tells_what_runs(cli, connector, rule):
    sim.setup(timestep=1.0, out="runs", threads=1)
    cells = sim.Population(12, sim.IF_cond_exp())[2:]
    weight = sim.RandomDistribution("lognormal", (-3, 0.5))
    synapse = sim.StaticSynapse(weight=weight, delay=sim.RandomDistribution("uniform_int", (2, 5)))
    projection = sim.Projection(cells, cells, connector, synapse, receptor_type="inhibitory")
    told = np.array(sorted(projection.get(["weight", "delay"], "list"))).reshape(-1, 4)
    (table,) = model_tables()["projection"]
    assert table["connect"] == (rule or {"file": "model-projection-0.csv"})
    sim.run(1)
    first = 0 if rule else 2
    simulated = sorted(
        (int(row["source"]) - first, int(row["target"]) - first, -float(row["weight"]), int(row["delay"]))
        for row in cli.rows("runs/run-0", "synapses")
    )
    np.testing.assert_allclose(told, np.reshape(simulated, (-1, 4)), rtol=1e-5)
    assert set(told[:, 3]) <= {2, 3, 4} and np.all(told[:, 2] > 0)


def test_assemblies_span_modules_and_synapses_can_be_set():
    source = sim.Population(2, sim.SpikeSourceArray(spike_times=[Sequence([3]), Sequence([10])]), module="a")
    left, right = sim.Population(2, sim.IF_curr_delta(), module="b"), sim.Population(3, sim.IF_curr_delta())
    right.annotate(module="c")
    targets = left + right[1:]
    projection = sim.Projection(source, targets, sim.AllToAllConnector())
    projection.set(weight=np.array([[20, 0, 0, 20], [0, 0, 20, 0]]), delay=2)
    next(each for each in projection if (each.presynaptic_index, each.postsynaptic_index) == (0, 3)).delay = 4
    targets.record("spikes")
    assert sim.get_min_delay() == 2
    assert [module["name"] for module in model_tables()["module"]] == ["a", "b", "c"]
    sim.run(20)
    assert trains(targets) == [[5], [], [12], [7]]


@pytest.mark.parametrize("replacement", [False, True])
@pytest.mark.parametrize(
    ("kind", "n", "count"),
    [
        (sim.FixedNumberPreConnector, 4, 24),
        (sim.FixedNumberPostConnector, np.int64(4), 20),
        (sim.FixedTotalNumberConnector, 27, 27),
        (sim.FixedNumberPreConnector, 0, 0),
        (sim.FixedTotalNumberConnector, sim.RandomDistribution("uniform_int", (7, 8)), 7),
    ],
)
def test_fixed_numbers_keep_to_their_flags_between_overlapping_views(kind, n, count, replacement):
    cells = cells_of(8)
    connector = kind(n, allow_self_connections=False, with_replacement=replacement)
    joined = pairs(sim.Projection(cells[:5], cells[2:], connector))
    assert len(joined) == count
    assert all(source != target + 2 for source, target in joined)
    assert replacement or len(set(joined)) == count


def test_no_mutual_leaves_one_direction_of_each_pair():
    cells = cells_of(4)
    connector = sim.AllToAllConnector(allow_self_connections="NoMutual")
    assert pairs(sim.Projection(cells[:3], cells[:3], connector)) == [(1, 0), (2, 0), (2, 1)]
    joined = {
        (source, target + 1) for source, target in pairs(sim.Projection(cells[:3], cells[1:], connector))
    }
    assert joined == {(0, 1), (0, 2), (0, 3), (1, 3), (2, 1), (2, 3)}


@pytest.mark.parametrize(
    "form", [list, np.array, lambda rows: np.array(rows, float), lambda rows: np.array(rows, bool)]
)
def test_a_matrix_of_any_type_is_a_mask(form):
    connector = sim.ArrayConnector(form([[0, 1], [0, 0], [1, 1]]))
    assert pairs(sim.Projection(cells_of(3), cells_of(2), connector)) == [(0, 1), (2, 0), (2, 1)]


def test_distances_are_right_from_an_assembly():
    left, right, post = cells_of(1), cells_of(2), cells_of(1)
    left.positions, post.positions = np.array([[3], [4], [0]]), np.zeros((3, 1))
    right.positions = np.array([[0.0, 9], [2, 0], [0, 0]])
    synapse = sim.StaticSynapse(weight="d / 10", delay=lambda d: 1 + d)
    for connector in (
        sim.DistanceDependentProbabilityConnector(lambda d: d < 6),
        sim.DisplacementDependentProbabilityConnector(lambda vector: vector[0] > -6),
        sim.FromListConnector([(1, 0), (0, 0)]),
    ):
        assert synapses(sim.Projection(left + right, post, connector, synapse)) == [
            (0, 0, 0.5, 6),
            (1, 0, 0.2, 3),
        ]


def test_a_scripts_own_connector_and_expression_and_a_clone():
    class Lower(MapConnector):
        def connect(self, projection):
            self._connect_with_map(projection, LazyArray(lambda i, j: i > j, shape=projection.shape))

    class Negative(IndexBasedExpression):
        def __call__(self, i, j):
            return -1.0 * i - j

    cells, progress = cells_of(3), []
    projection = sim.Projection(cells, cells, Lower(), sim.StaticSynapse(weight=Negative()))
    assert synapses(projection) == [(1, 0, -1, 1), (2, 0, -2, 1), (2, 1, -3, 1)]
    assert projection.receptor_type == "inhibitory"
    clone = sim.Projection(cells, cells, sim.CloneConnector(projection, callback=progress.append))
    assert pairs(clone) == pairs(projection) and progress[-1] == 1


@pytest.mark.parametrize(
    "text",
    [
        "0 1 7 2\n",
        "# columns = ['i', 'j', 'delay', 'weight']\n0 1 2 7\n",
        "# made on Monday\n# columns = ('weight', 'j', 'i', 'delay')\n\n7\t1\t0\t2",
        "# i j delay weight\n0.0e0 1.0e0 2 7\n",
        "\ufeffsource,target,delay,weight\r\n0,1,2,7\r\n",
    ],
)
def test_a_file_reads_by_its_header_every_time(text):
    Path("rows").write_text(text)
    Path("rows.0").write_text(text)
    cells = cells_of(2)
    for connector in (sim.FromFileConnector(Path("rows")), sim.FromFileConnector("rows", distributed=True)):
        assert [synapses(sim.Projection(cells, cells, connector)) for _ in range(2)] == [[(0, 1, 7, 2)]] * 2
    assert Path("rows").exists()


@pytest.mark.parametrize("size", [1, 3])
@pytest.mark.parametrize("names", ["all", "weight", ["delay", "weight"]])
@pytest.mark.parametrize("kind", [files.StandardTextFile, files.PickleFile, files.NumpyBinaryFile])
def test_saved_synapses_load_again(size, names, kind):
    cells = cells_of(size)
    weights = 1 + np.arange(size**2.0).reshape(size, size)
    saved = sim.Projection(cells, cells, sim.OneToOneConnector(), sim.StaticSynapse(weight=weights))
    binary = "" if kind is files.StandardTextFile else "b"
    saved.save(names, kind("saved", "w" + binary))
    loaded = sim.Projection(cells, cells, sim.FromFileConnector(kind("saved", "r" + binary)))
    assert synapses(loaded) == synapses(saved) == [(i, i, weights[i, i], 1) for i in range(size)]


def test_a_weights_sign_picks_the_receptor_where_signs_may_mix():
    cells = cells_of(2)
    rows = [(0, 0, 0.5, 1), (1, 1, -0.25, 1)]
    sim.Projection(cells, cells, sim.FromListConnector(rows))
    sim.Projection(cells, cells, sim.FromListConnector(rows, safe=False), receptor_type="inhibitory")
    sim.Projection(
        cells, cells, sim.OneToOneConnector(safe=False), sim.StaticSynapse(weight=np.diag([0.5, -0.25]))
    )
    assert [sim.to_model().synapses(index).weight.tolist() for index in range(3)] == [[0.5, -0.25]] * 3


def test_what_get_gives_set_takes_back_also_with_repeated_pairs():
    cells = cells_of(2)
    rows = [(1, 0, 0.4, 4), (0, 1, 0.2, 2), (0, 1, 0.3, 3), (0, 0, 0.1, 1)]
    projection = sim.Projection(cells, cells, sim.FromListConnector(rows))
    for form in ("list", "array"):
        projection.set(
            **{name: projection.get(name, form, with_address=False) for name in ("weight", "delay")}
        )
        assert synapses(projection) == sorted(rows)
    projection.set(weight=[1, 2, 3])
    assert projection.get("weight", "list", with_address=False) == [1, 2, 2, 3]
    with pytest.raises(NotImplementedError):
        projection.set(weight=5, delay=0.5)
    with pytest.warns(UserWarning, match="several synapses"):
        projection.set(delay=[[1, 2], [3, 4]])
    assert synapses(projection) == [(0, 0, 1, 1), (0, 1, 2, 2), (0, 1, 2, 2), (1, 0, 3, 3)]


@pytest.mark.parametrize(
    ("connector", "named"),
    [
        (sim.FromListConnector([(0, 2)]), "target index out of range in row 0"),
        (sim.FromListConnector([(0, 0), (0, -1)]), "target index out of range in row 1"),
        (sim.FromListConnector([(0.5, 0)]), "source index"),
        (sim.FromListConnector([(0, 0, np.nan, 1)], safe=False), "finite"),
        (sim.FromListConnector([(0, 0, -1, 1)]), "must be positive"),
        (sim.FromListConnector([(0, 0, 1, 1)], column_names=["weight", "U"]), "U is not"),
        (sim.FromFileConnector(io.StringIO("0 1 2\n")), "3 columns"),
        (sim.ArrayConnector(np.array([[0, 2], [1, 0]])), "true or false"),
        (sim.FixedNumberPreConnector(1, allow_self_connections="NoMutual"), "NoMutual"),
        (sim.FixedNumberPreConnector(sim.RandomDistribution("uniform", (1, 2))), "must be a count"),
        (sim.DisplacementDependentProbabilityConnector(abs, location_selector="soma"), "location_selector"),
    ],
)
def test_what_a_connector_cannot_do_is_refused_by_name(connector, named):
    cells = cells_of(2)
    with pytest.raises((sim.errors.ConnectionError, ValueError, NotImplementedError), match=named):
        sim.Projection(cells, cells, connector, receptor_type="excitatory")
    assert "projection" not in model_tables()


@pytest.mark.parametrize(
    ("n", "synapse", "named"),
    [
        (200_000, {}, "limit is 100,000,000"),
        (10, {"delay": 0.5}, "delay of 0.5"),
        (10, {"delay": sim.RandomDistribution("normal", (1, 1))}, "delay of"),
        (10, {"weight": sim.RandomDistribution("normal", (0.1, 1))}, "all positive or all negative"),
    ],
)
def test_a_refusal_comes_before_any_pair_is_drawn(n, synapse, named):
    cells, rng = cells_of(1000), sim.NumpyRNG(1)
    with pytest.raises((sim.errors.ConnectionError, NotImplementedError), match=named):
        sim.Projection(cells, cells, sim.FixedNumberPostConnector(n, rng=rng), sim.StaticSynapse(**synapse))
    assert rng.next() == sim.NumpyRNG(1).next()
