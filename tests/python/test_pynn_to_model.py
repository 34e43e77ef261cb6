"""Poisson sources in the model that `to_model()` gives."""

import myelin
import myelin.pynn as sim
import numpy as np
import pytest
from pynn_helpers import fresh_network, model_tables  # noqa: F401

SIZE = 20


def eye_and_cells(rate):
    eye = sim.Population(SIZE, sim.SpikeSourcePoisson(rate=rate), label="eye")
    cells = sim.Population(SIZE, sim.IF_curr_delta(), label="cells")
    sim.Projection(eye, cells, sim.OneToOneConnector(), sim.StaticSynapse(weight=30, delay=2))  # each fires
    return eye


@pytest.mark.parametrize("rate, seen", [(0, 50), (50, None)])
def test_the_targets_follow_the_spikes_that_a_source_is_recorded_with(rate, seen):
    eye = eye_and_cells(rate)
    model = sim.to_model()
    model.sensor("camera", eye.group, kind="rate", deadline=5, delay=20)
    with myelin.start(model, "run", ticks=1000, pace="lockstep", threads=1) as job, job.connect() as run:
        run.step(1000, {"camera": [seen]} if seen else {})
        neurons = np.concatenate([batch.neuron for batch in run.spikes(follow=False)])
        assert len(run.synapses(0).source) == SIZE
    sent, caused = (neurons < SIZE).sum(), (neurons >= SIZE).sum()
    assert sent > 500 and 0.8 * sent < caused <= sent


def test_a_source_that_has_become_a_stimulus_cannot_be_named():
    eye = eye_and_cells(2000)
    assert model_tables()["stimulus"][0]["poisson"]["rate"] == 2000
    assert [each["record"] for each in model_tables()["module"][0]["population"]] == [False, True]
    model = sim.to_model()
    model.sensor("camera", eye.group, kind="rate", deadline=5, delay=20)
    with pytest.raises(myelin.InputError, match="eye"):
        myelin.check(model)


def test_a_sensor_on_the_module_of_a_fast_source_reaches_its_targets():
    eye_and_cells(150).annotate(module="retina")
    model = sim.to_model()
    model.sensor("camera", "retina", kind="rate", deadline=5, delay=20)

    def caused(seen):
        with myelin.start(model, f"run{seen}", ticks=500, pace="lockstep") as job, job.connect() as run:
            run.step(500, {"camera": [seen]})
            return sum((batch.module == 1).sum() for batch in run.spikes(follow=False))

    assert caused(500) > 2 * caused(0) > 0
