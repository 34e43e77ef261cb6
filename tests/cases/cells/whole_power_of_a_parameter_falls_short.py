"""`2**n` falls short of the whole number if `n` is a parameter, so `int(2**3)` is 7.

What happens: a counter that fires at `count >= int(2**bits)` fires every 7, 15, 63, 127 and 255 steps for 3,
4, 6, 7 and 8 bits. `floor`, `//`, `%`, `==` and a comparison with `t` show the same. With a variable as the
exponent, `10**x` is 100.00001 for 2.

What is right: own-cells.md gives `**` as Python's, and promises Brian2's spikes in the same steps. Python,
NumPy and C's pow() all give 8 for 2.0**3.0, and so does Myelin if the 3 is written as a number.

CONTROL=1 writes each exponent as a number.
"""

import myelin
from rigs.case import CONTROL, confirm
from rigs.own_cells import simulate

BITS = range(1, 9)


def check():
    model = myelin.Model()
    module = model.module("m")
    for bits in BITS:
        cell = model.cell(
            f"counter{bits}",
            "count : 1",
            each_step="count += 1",
            threshold=f"count >= int(2**{bits if CONTROL else 'bits'})",
            reset="count = 0",
            params={"bits": bits},
        )
        module.population(f"cells{bits}", 1, cell)
    spikes, _ = simulate(model, 300)
    periods = [round(min(time for time, fired in spikes if fired == neuron)) for neuron in range(len(BITS))]
    wanted = [2**bits for bits in BITS]
    return periods == wanted, f"the counters fire after {periods} steps; right is {wanted}"


confirm(check)
