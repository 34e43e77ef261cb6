"""PyNN's cells that the model has as equations."""

import myelin.pynn as sim
import nest
import numpy as np
import pytest
from pynn_helpers import fresh_network, trains, voltage  # noqa: F401

ARRIVALS = [5.0, 21.0, 22.5, 60.0]


def feed(cells, receptor, weight, times=ARRIVALS, synapse=sim.StaticSynapse):
    source = sim.Population(1, sim.SpikeSourceArray(spike_times=times))
    return sim.Projection(
        source, cells, sim.AllToAllConnector(), synapse(weight=weight, delay=1.0), receptor_type=receptor
    )


def signal(cells, name):
    return cells.get_data().segments[0].filter(name=name)[0].magnitude[:, 0]


@pytest.mark.parametrize(("synapse", "share"), [(sim.StaticSynapse, 1), (sim.TsodyksMarkramSynapse, 0.5)])
def test_hodgkin_huxley_cell_takes_both_conductances(synapse, share):
    sim.setup(timestep=0.1, threads=1)
    cell = sim.Population(1, sim.HH_cond_exp())
    feed(cell, "excitatory", 1.0, [10.0])
    inhibition = feed(cell, "inhibitory", 0.05, [50.0], synapse)
    cell.record(["spikes", "v", "gsyn_inh"])
    sim.run(70)
    assert trains(cell) == [[pytest.approx(11.5, abs=0.5)]]
    assert voltage(cell).max() > 20
    assert signal(cell, "gsyn_inh").max() == pytest.approx(0.05 * share, rel=1e-4)
    assert inhibition.get("weight", "array") == pytest.approx(0.05)


def test_adaptive_cell_with_three_receptors_is_nests():
    receptors = {
        "AMPA": (0.5, 2.0, 0.0, 0.03),
        "NMDA": (9.0, 9.0, 0.0, 0.02),
        "GABA": (1.0, 6.0, -80.0, 0.01),
    }
    sim.setup(timestep=0.1, threads=1)
    responses = {
        name: sim.BetaPSR(tau_rise=each[0], tau_decay=each[1], e_syn=each[2])
        for name, each in receptors.items()
    }
    cell = sim.Population(1, sim.PointNeuron(sim.AdExp(tau_refrac=2.0), **responses))
    nest.ResetKernel()
    rises, decays, reversals, _ = map(list, zip(*receptors.values()))
    params = {
        "tau_rise": rises,
        "tau_decay": decays,
        "E_rev": reversals,
        "t_ref": 2.0,
        "V_peak": -40.0,
        "V_reset": -70.6,
    }
    other, recorder = nest.Create("aeif_cond_beta_multisynapse", params=params), nest.Create("spike_recorder")
    nest.Connect(other, recorder)
    source = nest.Create("spike_generator", params={"spike_times": ARRIVALS})
    for port, (name, (*_, weight)) in enumerate(receptors.items(), 1):
        feed(cell, name, weight)
        nest.Connect(source, other, syn_spec={"weight": 1000 * weight, "delay": 1.0, "receptor_type": port})
    cell.record("spikes")
    sim.run(100)
    nest.Simulate(100)
    assert len(recorder.events["times"]) >= 3
    assert trains(cell)[0] == pytest.approx(list(recorder.events["times"]), abs=0.25)


def test_composed_cell_is_the_built_in_one_and_can_be_changed():
    composed = sim.Population(
        2, sim.PointNeuron(sim.LIF(i_offset=0.7), fast=sim.CurrExpPostSynapticResponse(tau_syn=3.0))
    )
    built_in = sim.Population(2, sim.IF_curr_exp(i_offset=0.7, tau_syn_E=3.0))
    for cells in (composed, built_in):
        feed(cells, None, 3.0)
        cells.record("all")
    sim.run(50)
    composed[1:].set(**{"fast.tau_syn": 9.0})
    built_in[1:].set(tau_syn_E=9.0)
    sim.run(50)
    assert list(composed.get("fast.tau_syn")) == [3, 9]
    assert trains(composed) == trains(built_in) != [[], []]
    assert voltage(composed) == pytest.approx(voltage(built_in), abs=1e-3)
    assert signal(composed, "fast.isyn")[6] == 3


def test_a_poisson_drive_reaches_its_receptor():
    sim.setup(timestep=0.1, threads=1)
    cell = sim.Population(1, sim.HH_cond_exp())
    drive = sim.Population(1, sim.SpikeSourcePoisson(rate=50_000))
    sim.Projection(
        drive, cell, sim.OneToOneConnector(), sim.StaticSynapse(weight=0.001), receptor_type="inhibitory"
    )
    cell.record("gsyn_inh")
    sim.run(100)
    assert signal(cell, "gsyn_inh")[200:].mean() == pytest.approx(0.1, rel=0.1)


@pytest.mark.parametrize("step", [0.1, 0.25])
@pytest.mark.parametrize(("reset", "sharpness"), [(-70.6, 2.0), (-47.2, 2.0), (-70.6, 0.0)])
def test_adaptive_cell_does_not_drift_from_nests(step, reset, sharpness):
    sim.setup(timestep=step, threads=1)
    membrane = sim.AdExp(tau_refrac=0, i_offset=0.8, v_reset=reset, tau_w=40.0, delta_T=sharpness)
    cell = sim.Population(1, sim.PointNeuron(membrane, AMPA=sim.ExpPSR()))
    cell.record("spikes")
    sim.run(1000)
    nest.ResetKernel()
    nest.resolution = step
    params = {"I_e": 800.0, "V_reset": reset, "tau_w": 40.0, "Delta_T": sharpness, "V_peak": -40.0}
    recorder = nest.Create("spike_recorder")
    nest.Connect(nest.Create("aeif_cond_exp", params=params), recorder)
    nest.Simulate(1000)
    assert len(recorder.events["times"]) > 20
    assert trains(cell)[0] == pytest.approx(list(recorder.events["times"]), abs=1.01 * step)


@pytest.mark.parametrize("tau", [0.01, 0.04, 5.0])
@pytest.mark.parametrize(
    ("response", "built_in"), [(sim.ExpPSR, "iaf_cond_exp"), (sim.AlphaPSR, "iaf_cond_alpha")]
)
def test_a_receptor_of_any_speed_moves_v_as_in_nest(response, built_in, tau):
    sim.setup(timestep=0.1, threads=1)
    cell = sim.Population(1, sim.PointNeuron(sim.LIF(), AMPA=response(tau_syn=tau, e_syn=0.0)))
    feed(cell, None, 0.03 / tau)
    cell.record("v")
    sim.run(40)
    nest.ResetKernel()
    params = {"C_m": 1000.0, "g_L": 50.0, "E_L": -65.0, "V_m": -65.0, "V_th": -50.0, "tau_syn_ex": tau}
    other, meter = nest.Create(built_in, params=params), nest.Create("voltmeter", params={"interval": 0.1})
    source = nest.Create("spike_generator", params={"spike_times": ARRIVALS})
    nest.Connect(source, other, syn_spec={"weight": 30 / tau})
    nest.Connect(meter, other)
    nest.Simulate(41)
    assert np.ptp(voltage(cell)) > 2
    np.testing.assert_allclose(voltage(cell)[1:, 0], meter.events["V_m"], atol=0.01)
