"""ACSource(phase=360 * f * t), with f in Hz and t in ms, gets 5,156.6 degrees in place of 90, without a word.

Right: 90, or a refusal (pynn.md: "Neo's quantities are converted to PyNN's units"). The same value,
`.simplified`, gives 90.
"""

import os

import myelin.pynn as sim
import quantities as pq
from lazyarray import larray
from rigs.case import CONTROL, conclude


def check():
    sim.setup(timestep=0.1)
    if os.environ.get("HOW") == "lazy":

        def part(i):
            return (i + 1) * 0.01 * pq.s

        both = larray(lambda i: part(i) + part(i)) if CONTROL else larray(part) + larray(part)
        got = sim.Population(2, sim.IF_curr_exp(tau_m=both)).get("tau_m")[0]
        return abs(got - 20) > 1e-6, f"10 ms + 10 ms gave {got} ms"
    phase = 360 * (10 * pq.Hz) * (25 * pq.ms)
    got = sim.ACSource(phase=phase.simplified if CONTROL else phase).phase
    return abs(got - 90) > 1e-6, f"a phase of {phase.simplified} became {got} degrees"


conclude(check)
