"""A variable with a time constant of hours never moves if the reset also changes it.

What happens: a homeostatic threshold, `dvt/dt = (-51 - vt)/tau` with a `tau` of three hours and `vt += b` at
each spike, keeps its initial value to the bit, in one cell in which it should fall and in one in which it
should rise.

What is right: own-cells.md says "A variable that moves slowly also keeps what rounding has left out. A time
constant of hours works at a step of 0.1 ms". The reference is the closed form, from the run's own spike
times, within 5%.

CONTROL=1 leaves `vt += b` out of the reset.
"""

import myelin
import numpy as np
from rigs.case import CONTROL, confirm
from rigs.own_cells import simulate

TICKS, TAU, GOAL, START, JUMPS = 60_000, 3 * 3_600_000, -51.0, -50.5, [2e-7, 1.8e-6]


def check():
    model = myelin.Model(step=0.1)
    cell = model.cell(
        "homeostatic",
        f"dv/dt = (-45 - v)/15\ndvt/dt = ({GOAL} - vt)/tau",
        threshold="v > vt",
        reset="v = -65" if CONTROL else "v = -65; vt += b",
        params={"tau": TAU, "b": 0},
        initial={"v": -65, "vt": START},
    )
    model.probe(model.module("m").population("cells", 2, cell, params={"b": JUMPS}), "vt", every=1000)
    spikes, (vt,) = simulate(model, TICKS)
    holds, words = True, []
    for neuron, jump in enumerate(JUMPS):
        times = np.array([time for time, fired in spikes if fired == neuron])
        wanted = (START - GOAL) * np.expm1(-TICKS / TAU)
        wanted += 0 if CONTROL else jump * np.exp((times - TICKS) / TAU).sum()
        moved = float(vt[-1][neuron]) - START
        holds &= abs(moved - wanted) <= 0.05 * abs(wanted)
        words.append(
            f"after {len(times)} spikes vt has moved {moved:+.6f} mV, and its equations give {wanted:+.6f}"
        )
    return holds, "; ".join(words)


confirm(check)
