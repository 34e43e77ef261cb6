"""`each_step` changes a variable that is marked `unless refractory` while the cell is refractory.

What happens: a cell that gets its drive as `each_step = "v += 0.02"` goes on charging through its refractory
period, and fires every 5.2 ms. Brian2, with `run_regularly("v += 0.02")`, fires every 12 ms.

What is right: own-cells.md says that while a cell is refractory "a variable marked `unless refractory` stands
still", and that a model without noise "gives Brian2's spikes in the same steps". Brian2 ignores every write
to such a variable but the reset's. The reference below does that in Brian2's order, and gave Brian2 2.9.0's
spikes. A refusal of the cell would be right too.

CONTROL=1 writes the drive into the differential equation.
"""

import math

import myelin
from rigs.case import CONTROL, confirm
from rigs.own_cells import simulate

TICKS, STEP, HELD_STEPS = 1000, 0.1, 50


def reference():
    v, last, free, steps = 0.0, -(10**9), True, []
    for step in range(round(TICKS / STEP)):
        if free and not CONTROL:
            v += 0.02
        free = step - last >= HELD_STEPS
        if free:
            goal = 2 if CONTROL else 0
            v = goal + (v - goal) * math.exp(-STEP / 10)
        if free and v > 1:
            v, last, free = 0.0, step, False
            steps.append(step)
    return steps


def check():
    model = myelin.Model(step=STEP)
    cell = model.cell(
        "driven",
        f"dv/dt = ({2 if CONTROL else 0} - v)/10 : unless refractory",
        each_step=None if CONTROL else "v += 0.02",
        threshold="v > 1",
        reset="v = 0",
        refractory=HELD_STEPS * STEP,
    )
    model.probe(model.module("m").population("cells", 1, cell), "v", every=STEP)
    try:
        spikes, (v,) = simulate(model, TICKS)
    except myelin.InputError as error:
        if "refractory" not in str(error):
            raise
        return True, f"refused: {str(error).splitlines()[0]}"
    steps, wanted = [round(time / STEP) - 1 for time, _ in spikes], reference()
    held = float(v[steps[0] + 40][0])
    evidence = f"4 ms into a refractory period of 5 ms v is {held:.3f}, after a reset to 0"
    return (
        held == 0 and steps == wanted,
        f"{evidence}; {len(steps)} spikes in 1 s, and {len(wanted)} by Brian2's rule",
    )


confirm(check)
