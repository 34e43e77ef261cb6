"""A number's unit is converted or refused, and never dropped."""

import pickle
import tomllib

import myelin
import myelin.pynn as sim
import neo
import numpy as np
import pytest
import quantities as pq
from lazyarray import larray
from pyNN.connectors import FromListConnector
from pyNN.core import IndexBasedExpression
from pyNN.parameters import Sequence
from pynn_helpers import cells_of, fresh_network, synapses, trains, voltage  # noqa: F401


def population(cell, **keys):
    model = myelin.Model()
    model.module("main").population("cells", 1, cell, **keys)
    return tomllib.loads(model.save("model.toml").read_text())["module"][0]["population"][0]


def test_a_model_converts_times_and_takes_millivolts():
    table = population("IF_curr_exp", params={"tau_m": 0.5 * pq.s}, initial={"v": [-60] * pq.mV})
    assert (table["params"], table["initial"]) == ({"tau_m": 500}, {"v": {"values": [-60]}})
    segment = neo.Segment()
    segment.spiketrains.append(neo.SpikeTrain([1, 2], units="s", t_stop=3))
    table = population("SpikeSourceArray", params={"spike_ticks": segment.spiketrains})
    assert table["params"] == {"spike_ticks": [[1000, 2000]]}


@pytest.mark.parametrize("value", [-0.06 * pq.V, [-0.06] * pq.V, [-0.06 * pq.V], np.array([1], "m8[ns]")])
def test_a_model_refuses_other_units(value):
    with pytest.raises(myelin.InputError):
        population("IF_curr_exp", initial={"v": value})


def test_an_intervention_refuses_other_units():
    model = myelin.Model()
    cells = model.module("main", interventions={"deadline": 5, "delay": 20}).population(
        "cells", 1, "IF_curr_exp"
    )
    with (
        myelin.connect(myelin.run(model, "run", ticks=1, pace=False)) as run,
        pytest.raises(myelin.InputError, match="in V"),
    ):
        run.set(cells, 0, v=-0.06 * pq.V)


def test_readers_convert_times():
    model = myelin.Model()
    model.actuator("muscles", model.module("main").population("cells", 1, "IF_curr_exp"), tau=30)
    with myelin.connect(myelin.run(model, "run", ticks=3000, pace=False)) as run:
        batches = list(run.spikes(start=1 * pq.s, stop=2 * pq.s))
        assert (batches[0].start, batches[-1].stop) == (1000, 2000)
        assert next(run.actuator("muscles", 1 * pq.s))[0] == 1000


def test_a_list_of_masked_rows_is_refused():
    rows = list(np.ma.masked_equal([[1, 2], [3, 4]], 2))
    with pytest.raises(myelin.InputError, match="masked"):
        myelin.listed([[0], [1]], [[0, 1]], rows, 1)


def test_pynn_converts_the_values_of_cells_and_sources():
    cells = cells_of(1, cm=250 * pq.pF)
    cells.set(tau_m=lambda cell: 0.01 * pq.s + 0 * cell * pq.s)
    cells.initialize(v=sim.RandomDistribution("uniform", (-0.061 * pq.V, -0.06 * pq.V)))
    cells.record("v", sampling_interval=0.002 * pq.s)
    source = sim.Population(1, sim.SpikeSourceArray(spike_times=[Sequence([0.002] * pq.s)]))
    source.record("spikes")
    current = sim.DCSource(start=0.1 * pq.s)
    current.amplitude = 500 * pq.pA
    noise = sim.Population(1, sim.SpikeSourcePoisson(rate=0.02 * pq.kHz))
    sim.run(10)
    assert cells.get(["cm", "tau_m"]) == pytest.approx([0.25, 10])
    assert len(voltage(cells)) == 6
    assert -61 <= voltage(cells)[0, 0] <= -60
    assert trains(source) == [[2]]
    assert (current.start, current.amplitude, noise.get("rate")) == pytest.approx((100, 0.5, 20))


class FiveMs(IndexBasedExpression):
    def __call__(self, source, target):
        return (0.005 + 0 * source) * pq.s


def test_pynn_converts_the_values_of_synapses():
    cells = cells_of(1)
    listed = sim.Projection(cells, cells, sim.FromListConnector([(0, 0, 500 * pq.pA, 0.002 * pq.s)]))
    synapse = sim.StaticSynapse(weight=500 * pq.pA, delay=lambda distance: (0.002 + distance) * pq.s)
    computed = sim.Projection(cells, cells, sim.AllToAllConnector(), synapse)
    assert synapses(listed) == synapses(computed) == [pytest.approx((0, 0, 0.5, 2))]
    listed.set(weight=[250] * pq.pA, delay=FiveMs())
    assert synapses(listed) == [pytest.approx((0, 0, 0.25, 5))]


def test_pynns_own_list_connector_converts_units_too():
    cells = cells_of(1)
    connector = FromListConnector(conn_list=[(0, 0, 500 * pq.pA, 0.002 * pq.s)])
    assert synapses(sim.Projection(cells, cells, connector)) == [pytest.approx((0, 0, 0.5, 2))]


class TenMs:
    def __call__(self, cell):
        return (0.01 + 0 * cell) * pq.s


def ten_ms(cell):
    return TenMs()(cell)


@pytest.mark.parametrize(
    "value",
    [
        TenMs(),
        larray(0.01) * pq.s,
        larray([1, 1]) * (0.01 * pq.s),
        larray(1) / (100 * pq.Hz),
        (larray(ten_ms, (2,)) + larray(ten_ms, (2,))) / 2,
        larray(2, (2,)) * larray(sim.RandomDistribution("uniform", (0.005 * pq.s, 0.005 * pq.s)), (2,)),
    ],
    ids=["object", "number", "array", "quotient", "functions", "distribution"],
)
def test_pynn_converts_callable_objects_and_lazy_arrays(value):
    given, changed = cells_of(2, tau_m=value), cells_of(2)
    changed.set(tau_m=value)
    for cells in given, changed:
        np.testing.assert_allclose(cells.get("tau_m"), 10)


@pytest.mark.parametrize(
    "phase",
    [
        360 * (10 * pq.Hz) * (25 * pq.ms),
        360 * (250 * pq.ms) / pq.s,
        90 * pq.dimensionless,
        90 * pq.deg,
        np.pi / 2 * pq.rad,
        2 * np.pi * pq.rad * (10 * pq.Hz) * (25 * pq.ms),
    ],
    ids=str,
)
def test_only_an_angle_is_converted_to_degrees(phase):
    assert sim.ACSource(phase=phase).phase == pytest.approx(90)


def test_a_cell_type_with_a_function_can_be_pickled():
    kind = pickle.loads(pickle.dumps(sim.IF_curr_exp(tau_m=ten_ms)))
    np.testing.assert_allclose(sim.Population(2, kind).get("tau_m"), 10)
