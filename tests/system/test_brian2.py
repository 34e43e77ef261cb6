"""Cells that a model defines, on real nodes, against Brian2: the same spikes in the same steps."""

import pytest
from brian_reference import brian_spikes
from own_networks import network, own_spikes, spread

TICKS = 200

PYRAMIDAL = {
    "name": "pyramidal",
    "equations": """
        dv/dt = (g_leak*(-70 - v) - (g_ampa + g_nmda*block)*v + g_gaba*(-72 - v) + I) / C : unless refractory
        block = 1 / (1 + mg*exp(-0.062*v)/3.57)
        dg_ampa/dt = -g_ampa / 2
        dg_nmda/dt = (rise - g_nmda) / 100
        drise/dt = -rise / 2
        dg_gaba/dt = -g_gaba / 6
    """,
    "threshold": "v >= -50",
    "reset": "v = -58; g_ampa = 0.5*g_ampa",
    "refractory": 2.0,
    "receptors": {"ampa": "g_ampa", "nmda": "rise", "gaba": "g_gaba"},
    "params": {"C": 0.25, "g_leak": 0.015, "mg": 1.0},
    "initial": {"v": -70.0},
}

# Its threshold follows a potential that is held, and input to that potential is lost meanwhile.
LINEAR = {
    "name": "linear",
    "equations": """
        dv/dt = (I - v + g - w) / tau : unless refractory
        dg/dt = -g / 5
        dtheta/dt = (0.3*v - theta) / 40
        w : 1
    """,
    "threshold": "v > 10 + theta",
    "reset": "v -= 12; w *= 0.5; w += 0.1*abs(v); g = 0",
    "receptors": {"jump": "v", "current": "g"},
    "params": {"tau": 10.0, "pause": 0.0},
}


def assert_same(myelin, model):
    assert own_spikes(myelin, model, TICKS) == brian_spikes(model, TICKS)


@pytest.mark.parametrize(("method", "step"), [("euler", 0.1), ("rk2", 1), ("rk2", 0.1), ("rk4", 0.25)])
def test_conductances_with_a_magnesium_block(myelin, method, step):
    inputs = [({"ampa": 1.0, "nmda": 0.5}, 0.012), ({"gaba": 1.0}, 0.005)]
    cell = PYRAMIDAL | {"method": method}
    assert_same(myelin, network(cell, step, TICKS, inputs, current=0.25, params={"mg": spread(0.8, 1.2)}))


@pytest.mark.parametrize(
    ("refractory", "step"), [(None, 1), (0, 0.5), (3.5, 1), ("pause", 0.1), ("g < 0.5", 0.2)]
)
def test_exact_with_each_kind_of_refractoriness(myelin, refractory, step):
    cell = LINEAR if refractory is None else LINEAR | {"refractory": refractory}
    inputs = [({"jump": 1.0}, -1.5), ({"current": 1.0, "jump": 0.25}, 4)]
    params = {"tau": spread(8, 19), "pause": spread(0, 4.4)}
    assert_same(myelin, network(cell, step, TICKS, inputs, current=14, params=params))


@pytest.mark.parametrize("method", ["euler", "rk2", "rk4", "exponential_euler"])
def test_a_drive_that_depends_on_time(myelin, method):
    cell = {
        "name": "driven",
        "equations": "dv/dt = (2*sin(0.2*t + phase)**2 - v) / 4; last : 1",
        "threshold": "v > 1 and not t < last + 7.2",
        "reset": "v = 0; last = t",
        "method": method,
        "receptors": {"jump": "v"},
        "params": {"phase": 0},
    }
    assert_same(myelin, network(cell, 1, TICKS, [({"jump": 1.0}, -0.1)], params={"phase": spread(0, 3)}))


def test_adaptive_exponential(myelin):
    cell = {
        "name": "adex",
        "equations": """
            dv/dt = (30*(-70.6 - v + 2*exp((v + 50.4)/2)) - g*v - w + I) / 281
            dw/dt = (4*(v + 70.6) - w) / 144
            dg/dt = -g / 5
        """,
        "threshold": "v > -40",
        "reset": "v = -60; w += 80.5",
        "receptors": {"ampa": "g"},
        "initial": {"v": -70.6},
    }
    assert_same(myelin, network(cell, 0.1, TICKS, [({"ampa": 1.0}, 5)], current=700))


@pytest.mark.parametrize(("method", "slope"), [("rk2", 1), ("euler", 0.25)])
def test_an_upswing_may_overflow_before_its_reset(myelin, method, slope):
    cell = {
        "name": "exponential",
        "equations": f"dv/dt = (-65 - v + {slope}*exp((v + 50)/{slope}) + g + I) / 10; dg/dt = -g / 5",
        "threshold": "v > 20",
        "reset": "v = -65",
        "method": method,
        "receptors": {"current": "g"},
        "initial": {"v": -65},
    }
    assert_same(myelin, network(cell, 0.1, TICKS, [({"current": 1.0}, 4)], recurrent=False, current=17))
