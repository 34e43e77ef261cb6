"""In an own cell's differential equation, `%`, `//` and comparisons of a quotient can be wrong.

What happens: `dv/dt = n % 49 == 0` with n = 49 leaves v at 0, since 49 % 49 is 49 there.

What is right: own-cells.md gives `%` as Python's, so v rises by 1 in each ms.

Cause: Equations::shifted (model/equations/methods.cpp) turns a division by a constant into a product with its
reciprocal, also under a floor or a comparison. A mend changes bits, so stored runs must keep that product.

CONTROL=1 divides by 64, whose reciprocal is exact.
"""

import myelin
from rigs.case import CONTROL, verdict
from rigs.own_cells import simulate

EVERY = 64 if CONTROL else 49


def fault_of(method):
    model = myelin.Model()
    cell = model.cell(
        "gated",
        f"dv/dt = n % {EVERY} == 0\nn : 1",
        each_step=f"n = {EVERY}",
        threshold="v > 9.5",
        reset="v = 0",
        method=method,
    )
    model.module("m").population("cells", 1, cell)
    spikes, _ = simulate(model, 105)
    return len(spikes) != 10 and f"by {method} the cell fires {len(spikes)} times, and not 10"


verdict(fault_of("euler"), fault_of("rk4"))
