"""`refractory = "int(n > 3)"`, a time of 0 or 1 ms, is taken for a condition, so the cell stays refractory
for good.

What happens: a cell that should pause for 1 ms after each spike from its fourth on fires 4 spikes, and never
again.

What is right: `int()` gives a number, and own-cells.md says that any expression that is no condition gives a
time in ms. That is 23 spikes in 20 ms. It is how Brian2's `int(n > 3)*ms` reads without its unit. A refusal
would be right too.

CONTROL=1 writes `1*int(n > 3)`.
"""

import myelin
from rigs.case import CONTROL, confirm
from rigs.own_cells import simulate


def check():
    model = myelin.Model(step=0.1)
    refractory = "1*int(n > 3)" if CONTROL else "int(n > 3)"
    cell = model.cell(
        "bursting", "dv/dt = 20; n : 1", threshold="v > 1", reset="v = 0; n += 1", refractory=refractory
    )
    model.module("m").population("cells", 1, cell)
    try:
        spikes, _ = simulate(model, 20)
    except myelin.InputError as error:
        if "refractory" not in str(error).splitlines()[0]:
            raise
        return True, f"refused: {str(error).splitlines()[0]}"
    return len(
        spikes
    ) == 23, f'with refractory = "{refractory}" the cell fires {len(spikes)} spikes; right is 23'


confirm(check)
