"""Reading changes nothing, and only what was cleared is gone."""

import pickle
from pathlib import Path

import myelin.pynn as sim
import numpy as np
import pytest
from pynn_helpers import (
    cells_of,
    fresh_network,  # noqa: F401
    model_tables,
    random_network,
    trains,
    voltage,
)


def test_runs_in_pieces_resume_one_run():
    cells, _ = random_network()
    sim.run(150)
    whole = trains(cells), voltage(cells)
    cells, _ = random_network(out="runs")
    sim.run(50)
    sim.run(100, callbacks=[lambda now: now + 60])
    assert trains(cells) == whole[0] and any(whole[0])
    np.testing.assert_array_equal(voltage(cells), whole[1])
    assert [each.name for each in Path("runs").iterdir()] == ["run-0"]
    assert cells.get_data(clear=True).segments[0].spiketrains[0].t_stop == 150
    sim.run(50)
    sim.end()
    assert min(min(train) for train in trains(cells) if train) > 150
    assert voltage(cells).shape == (51, 40)


def test_reset_keeps_the_network_and_draws_new_noise():
    cells, projection = random_network()
    timed = sim.Population(1, sim.SpikeSourceArray(spike_times=[7]))
    timed.record("spikes")
    sim.run(200)
    sim.reset()
    assert sim.get_current_time() == 0
    sim.run(100)
    sim.run(100)
    assert projection.native and trains(timed, 0) == trains(timed, 1) == [[7]]
    np.testing.assert_array_equal(voltage(cells, 0)[0], voltage(cells, 1)[0])
    assert trains(cells, 0) != trains(cells, 1)
    assert sum(map(len, trains(cells, 1))) == pytest.approx(sum(map(len, trains(cells, 0))), rel=0.3)


def firing(size=3):
    cells = cells_of(size, i_offset=np.linspace(2, 4, size))
    cells.record(["spikes", "v"])
    return cells


def contents(block):
    return [
        (len(each.spiketrains), [signal.shape for signal in each.analogsignals]) for each in block.segments
    ]


def test_earlier_trials_are_read_by_name_and_by_view_and_stay_whole():
    cells = firing()
    assert contents(cells.get_data()) == []
    sim.run(30)
    sim.reset({"trial": 1})
    sim.run(20)
    assert contents(cells.get_data("v")) == [(0, [(31, 3)]), (0, [(21, 3)])]
    assert contents(cells[1:].get_data()) == [(2, [(31, 2)]), (2, [(21, 2)])]
    cells.get_data().segments[0].analogsignals[0].magnitude[:] = 0
    np.testing.assert_array_equal(voltage(cells, 0)[:21], voltage(cells, 1))
    assert trains(cells[1:], 0) == trains(cells, 0)[1:] and all(trains(cells, 0))
    assert cells.get_data("spikes").segments[0].annotations == {"trial": 1}


def test_clear_deletes_only_what_it_returns():
    cells, twin = firing(), firing()
    sim.run(20)
    sim.reset()
    sim.run(20)
    assert contents(cells[:1].get_data("spikes", clear=True)) == [(1, [])] * 2
    assert list(cells.get_spike_counts().values()) == [0, *list(twin.get_spike_counts().values())[1:]]
    sim.run(20)
    sim.reset()
    assert trains(cells, 0) == trains(twin, 0)[1:]
    assert trains(cells) == [[time for time in trains(twin)[0] if time > 20], *trains(twin)[1:]]
    np.testing.assert_array_equal(voltage(cells), voltage(twin))
    assert contents(cells.get_data("spikes", clear=True)) == [(2, []), (3, [])]
    assert contents(cells.get_data("spikes")) == []
    assert contents(cells.get_data(clear=True)) == [(0, [(21, 3)]), (0, [(41, 3)])]
    assert contents(cells.get_data()) == []


def test_signals_cleared_at_different_times_keep_their_times():
    cells, twin = cells_of(2, i_offset=0.5), cells_of(2, i_offset=0.5)
    cells.record("v", sampling_interval=5)
    twin.record("v")
    sim.run(10)
    cells[:1].get_data(clear=True)
    sim.run(12)
    expected = voltage(twin)[::5].copy()
    expected[:2, 0] = np.nan
    np.testing.assert_array_equal(voltage(cells), expected)
    (signal,) = cells[:1].get_data().segments[0].analogsignals
    assert signal.times.magnitude.tolist() == [10, 15, 20]
    np.testing.assert_array_equal(signal.magnitude, expected[2:, :1])


def test_what_was_recorded_outlives_the_recording_and_a_failed_write():
    cells, twin = firing(), firing()
    sim.run(20)
    cells.record(None)
    sim.run(20)
    with pytest.raises(Exception, match="extension"):
        cells.write_data("data.unknown", clear=True)
    sim.setup(timestep=1.0)
    assert trains(cells) == [[time for time in train if time <= 20] for train in trains(twin)]
    np.testing.assert_array_equal(voltage(cells)[:21], voltage(twin)[:21])
    assert np.isnan(voltage(cells)[21:]).all()


def test_an_assembly_numbers_its_channels_and_writes_one_file():
    left, right = firing(), firing(4)
    both = right[2:] + left
    both.record("spikes", to_file="both.pkl")
    left[:1].record("v", to_file=Path("both.pkl"))
    sim.run(20)
    sim.reset()
    sim.run(20)
    for _ in range(2):
        (signal,) = both.get_data().segments[0].analogsignals
        assert signal.array_annotations["channel_index"].tolist() == [0, 1, 2, 3, 4]
    np.testing.assert_array_equal(signal.magnitude, np.hstack([voltage(right)[:, 2:], voltage(left)]))
    sim.end()
    assert contents(pickle.loads(Path("both.pkl").read_bytes())) == [(5, [(21, 1)])] * 2


@pytest.mark.parametrize(("chosen", "expected"), [(False, [True, True]), (True, [True, False])])
def test_a_model_records_all_spikes_unless_the_script_chose(chosen, expected):
    first, _ = cells_of(1), cells_of(1)
    first.record("spikes" if chosen else "v")
    assert [each["record"] for each in model_tables()["module"][0]["population"]] == expected


@pytest.mark.parametrize("cell", ["IF_cond_exp", "IF_cond_alpha"])
def test_a_recorded_conductance_peaks_at_the_weight(cell):
    source = sim.Population(1, sim.SpikeSourceArray(spike_times=[5]))
    cells = sim.Population(1, getattr(sim, cell)(tau_syn_I=3))
    synapse = sim.StaticSynapse(weight=0.02, delay=2)
    sim.Projection(source, cells, sim.AllToAllConnector(), synapse, receptor_type="inhibitory")
    cells.record(["gsyn_exc", "gsyn_inh"])
    sim.run(30)
    signals = {signal.name: signal for signal in cells.get_data().segments[0].analogsignals}
    inhibition = signals["gsyn_inh"].rescale("uS").magnitude[:, 0]
    assert inhibition.argmax() == (10 if cell == "IF_cond_alpha" else 7)
    assert inhibition.max() == pytest.approx(0.02, rel=1e-5)
    assert not signals["gsyn_exc"].magnitude.any()
