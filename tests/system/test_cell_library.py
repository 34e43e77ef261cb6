"""The library's cells against NEST's, or against their published equations in Brian2."""

import nest
import numpy as np
import pytest
from brian_reference import brian_spikes
from own_networks import CELLS, network, own_spikes, spread

TICKS = 300


def trains_of(spikes):
    return [[step for step, *cell in spikes if cell == ["cells", neuron]] for neuron in range(CELLS)]


def nest_trains(model, name, params, synapse_of):
    """`synapse_of` gives NEST's weight and port for a receptor and a weight."""
    nest.ResetKernel()
    step = nest.resolution = model["step"]
    trains = model["module"][0]["population"][0]["params"]["spike_ticks"]
    sources = nest.Create(
        "spike_generator", len(trains), [{"spike_times": np.sort(each) + step} for each in trains]
    )
    cells, recorder = nest.Create(name, CELLS, params), nest.Create("spike_recorder")
    nest.Connect(cells, recorder)
    for projection in model["projection"]:
        origin = sources if projection["from"] == "m.input" else cells
        for source, target, weight, delay in projection["connect"]["list"]:
            synapse = {"delay": delay, **synapse_of(*projection["receptor"], weight)}
            nest.Connect(origin[source], cells[target], syn_spec=synapse)
    nest.Simulate(TICKS)
    times, senders = (np.array(recorder.events[key]) for key in ("times", "senders"))
    return [[round(time / step) - 1 for time in times[senders == cell]] for cell in cells.tolist()]


@pytest.mark.parametrize("level", [1, 2, 3, 4, 5])
def test_glif(myelin, level):
    resets, currents, adapts = level in (2, 4, 5), level >= 3, level == 5
    params = {"tau_syn2": 6.0}
    if resets:
        params |= {"voltage_reset_fraction": 0.2, "voltage_reset_add": 18.51, "th_spike_add": 0.37}
    if currents:
        params |= {"asc_amp1": -9.18, "asc_amp2": -198.94}
    if adapts:
        params |= {"th_voltage_index": 0.005}
    model = network(
        "GLIF", 0.1, TICKS, [({"syn1": 1}, 600), ({"syn2": 1}, -40)], recurrent=False, params=params
    )
    mechanisms = {
        "spike_dependent_threshold": resets,
        "after_spike_currents": currents,
        "adapting_threshold": adapts,
    }
    expected = nest_trains(
        model,
        "glif_psc",
        {"tau_syn": [2.0, 6.0], **mechanisms},
        lambda receptor, weight: {"weight": weight, "receptor_type": int(receptor[-1])},
    )
    for train, wanted in zip(trains_of(own_spikes(myelin, model, TICKS)), expected):
        # NEST takes the after-spike currents at their means over a step.
        assert train == pytest.approx(wanted, abs=1 if currents else 0)


def test_hodgkin_huxley(myelin):
    inputs = [({"excitatory": 1}, 0.3), ({"inhibitory": 1}, 0.02)]
    model = network("HH_cond_exp", 0.01, TICKS, inputs, recurrent=False)
    params = {"E_L": -65.0, "V_m": -65.0, "V_T": -63.0, "tau_syn_ex": 0.2, "tau_syn_in": 2.0}
    gates = {"Act_m": 0.0, "Act_n": 0.0, "Inact_h": 1.0}
    nanosiemens = {"excitatory": 1000, "inhibitory": -1000}
    expected = nest_trains(
        model,
        "hh_cond_exp_traub",
        params | gates,
        lambda receptor, weight: {"weight": weight * nanosiemens[receptor]},
    )
    trains = trains_of(own_spikes(myelin, model, TICKS))
    # NEST has an adaptive solver, and stamps a spike just after its peak.
    assert sum(map(len, trains)) == pytest.approx(sum(map(len, expected)), rel=0.02)
    misses = [
        np.abs(np.subtract(train, step)).min() for train, wanted in zip(trains, expected) for step in wanted
    ]
    assert np.median(misses) * model["step"] < 0.2


def assert_as_in_brian(myelin, model, published):
    assert own_spikes(myelin, model, TICKS) == brian_spikes(model | {"cell": [published]}, TICKS)


def test_hodgkin_huxley_with_its_own_method(myelin):
    """NEST's solver allows only a rough comparison. This one tells any constant of the cell."""
    published = {
        "name": "HH_cond_exp",
        "equations": """
            dv/dt = -(0.01*(v + 65) + 20*m*m*m*h*(v - 50) + 6*n*n*n*n*(v + 90) + synaptic - I)/0.2
            synaptic = exc*2*(1 - exp(-0.5))*v + inh*20*(1 - exp(-0.05))*(v + 80)
            dm/dt = 0.32*(v + 50)/(1 - exp(-(v + 50)/4))*(1 - m) - 0.28*(v + 23)/(exp((v + 23)/5) - 1)*m
            dh/dt = 0.128*exp(-(v + 46)/18)*(1 - h) - 4/(1 + exp(-(v + 23)/5))*h
            dn/dt = 0.032*(v + 48)/(1 - exp(-(v + 48)/5))*(1 - n) - 0.5*exp(-(v + 53)/40)*n
            dexc/dt = -exc/0.2; dinh/dt = -inh/2
        """,
        "method": "exponential_euler",
        "threshold": "v > -20",
        "refractory": "v > -20",
        "receptors": {"excitatory": "exc", "inhibitory": "inh"},
        "initial": {"v": -65, "h": 1},
    }
    inputs = [({"excitatory": 1}, 0.3), ({"inhibitory": 1}, 0.02)]
    model = network("HH_cond_exp", 0.1, TICKS, inputs, recurrent=False, current=0.1)
    assert_as_in_brian(myelin, model, published)


def test_four_receptors(myelin):
    decays = {"ampa": 2, "nmda": 100, "gaba_a": 5, "gaba_b": 150}
    membrane = """dv/dt = (I - 0.025*(v + 70) - ampa*v - nmda*unblocked*v
        - gaba_a*(v + 70) - gaba_b*(v + 90)) / 0.5 : unless refractory""".replace("\n", "")
    synapses = [
        f"dg_{name}/dt = -g_{name}/{tau}; {name} = g_{name}*{tau}/0.1*(1 - exp(-0.1/{tau}))"
        for name, tau in decays.items()
    ]
    published = {
        "name": "IF_cond_ampa_nmda_gaba",
        "equations": "; ".join([membrane, "unblocked : 1", *synapses]),
        "each_step": "unblocked = 3.57/(3.57 + exp(-0.062*v))",
        "method": "exponential_euler",
        "threshold": "v >= -50",
        "reset": "v = -55",
        "refractory": 2.1,
        "receptors": {name: f"g_{name}" for name in decays},
        "initial": {"v": -70},
    }
    inputs = [({"ampa": 1, "nmda": 0.125}, 0.015), ({"gaba_a": 1, "gaba_b": 0.0078125}, 0.01)]
    assert_as_in_brian(myelin, network(published["name"], 0.1, TICKS, inputs, current=0.5), published)


def test_e_glif(myelin):
    """With so sharp an escape rate, the cell fires at its threshold."""
    published = {
        "name": "E-GLIF",
        "equations": """
            dv/dt = (v + 62)/44 + (dep - adap - exc*v - inh*(v + 80) + I_e)/145 : unless refractory
            dadap/dt = 0.22*(v + 62) - adap/44
            ddep/dt = -0.03*dep
            dexc/dt = exp(1)/0.5*x - exc/0.5; dx/dt = -x/0.5
            dinh/dt = exp(1)/2*y - inh/2; dy/dt = -y/2
        """,
        "each_step": "v = clip(v, -76, inf)",
        "method": "rk4",
        "threshold": "v > -55",
        "reset": "v = -75; dep = 260; adap += 178",
        "refractory": 2.1,
        "receptors": {"syn1": "x", "syn2": "y"},
        "initial": {"v": -62},
    }
    params = {"C_m": 145, "tau_m": 44, "E_L": -62, "V_th": -55, "V_reset": -75, "V_min": -76, "t_ref": 2}
    params |= {"k_adap": 0.22, "k_1": 0.03, "k_2": 1 / 44, "A1": 260, "A2": 178, "tau_syn1": 0.5}
    params |= {"tau_V": 1e-9, "lambda_0": 1, "I_e": spread(10, 300)}
    inputs = [({"syn1": 1}, 10), ({"syn2": 1}, 3)]
    assert_as_in_brian(myelin, network("E-GLIF", 0.1, TICKS, inputs, params=params), published)
