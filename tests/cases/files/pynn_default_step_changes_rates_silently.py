"""A PyNN script that calls setup() without a timestep gets other rates than on other backends, unwarned.

What happens: a default IF_cond_exp under 5 nA fires about a third less than on pyNN.nest. pynn.md states the
default of 1 ms, but the script's user is told nothing.

What is right: PyNN's default of 0.1 ms, or a warning.

CONTROL=1 gives timestep=0.1.
"""

import warnings

from rigs.case import CONTROL, conclude
from rigs.pynn import backends


def simulate(sim):
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        sim.setup(**({"timestep": 0.1} if CONTROL else {}))
        cell = sim.Population(1, sim.IF_cond_exp(i_offset=5.0))
        cell.record("spikes")
        sim.run(1000)
    spikes = int(cell.mean_spike_count())
    sim.end()
    return spikes, sum("step" in str(each.message) for each in caught)


def check():
    (wanted, _), (got, warned) = map(simulate, backends())
    return abs(
        got - wanted
    ) > 0.02 * wanted and not warned, f"{got} spikes, in NEST {wanted}; {warned} warnings"


conclude(check)
