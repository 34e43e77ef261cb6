"""ACSource(phase=90 * pq.deg) gives a phase of 1.57 degrees, without a word. 0.3.0 gave 90.

PyNN's phase is in degrees, so the sine is 88 degrees off. A phase of pi/2 * pq.rad is taken for 1.57 degrees
as well.

Right: "Neo's quantities are converted to PyNN's units" (pynn.md), or refused.
"""

import myelin
import myelin.pynn as sim
import quantities as pq
from rigs.case import CONTROL, conclude


def voltage(phase):
    sim.setup(timestep=0.1)
    cell = sim.Population(1, sim.IF_curr_exp())
    cell.record("v")
    sim.ACSource(start=0, stop=100, amplitude=1, frequency=10, phase=phase).inject_into(cell)
    sim.run(10)
    v = float(cell.get_data().segments[0].analogsignals[0].magnitude[-1, 0])
    sim.end()
    return v


def check():
    right = voltage(90)
    try:
        given = voltage(90.0 if CONTROL else 90 * pq.deg)
    except myelin.InputError as error:
        return False, f"refused: {error}"
    return abs(given - right) > 0.01, f"v at 10 ms is {given:.2f} mV, and {right:.2f} with phase=90"


conclude(check)
