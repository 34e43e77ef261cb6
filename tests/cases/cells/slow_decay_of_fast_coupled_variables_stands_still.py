"""A time constant of an hour has no effect on a variable that also has a fast exchange with another.

What happens: calcium trades with a buffer in 5 ms and is pumped out with a time constant of an hour. Both
move very slowly, by 0.8% in a minute. At a step of 0.1 ms they keep their initial values to the bit, with
`exact`, `euler` and `rk4` alike.

What is right: own-cells.md says "A variable that moves slowly also keeps what rounding has left out. A time
constant of hours works at a step of 0.1 ms". The reference is the closed form, within 5% of the change.

CONTROL=1 leaves the buffer out, and gives calcium the same decay alone.
"""

import myelin
import numpy as np
from rigs.case import CONTROL, confirm
from rigs.own_cells import simulate

TICKS, TAU, START, METHODS = 60_000, 3_600_000, 1.5, ["exact", "euler", "rk4"]


def check():
    equations = (
        "dca/dt = -ca/(2*tau); b : 1" if CONTROL else "dca/dt = (b - ca)/5 - ca/tau; db/dt = (ca - b)/5"
    )
    model = myelin.Model(step=0.1)
    module = model.module("m")
    for method in METHODS:
        cell = model.cell(
            method, equations, method=method, params={"tau": TAU}, initial={"ca": START, "b": START}
        )
        model.probe(module.population(method, 1, cell), "ca", every=1000)
    moved = [float(values[-1][0]) - START for values in simulate(model, TICKS)[1]]
    wanted = START * np.expm1(-TICKS / (2 * TAU))
    words = ", ".join(f"{each:+.6f} with {method}" for each, method in zip(moved, METHODS))
    holds = all(abs(each - wanted) <= 0.05 * abs(wanted) for each in moved)
    return holds, f"in a minute ca has moved {words}; its equations give {wanted:+.6f}"


confirm(check)
