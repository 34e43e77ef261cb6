"""A cell whose refractory time is infinite is refractory from the start, and never fires.

What happens: cells that should fire once, as in coding by the time to the first spike, give no spike, and
their `unless refractory` variables never move. That is so with `refractory = "inf"`, and with a parameter of
1e30, the largest that is allowed. The run ends well.

What is right: own-cells.md lists `inf`, lets "any other expression" give the time, and says "A cell is
refractory from the moment that it fires". So each cell fires once, at 7 ms. A refusal of such a time would be
right too.

CONTROL=1 takes 1e9 ms for both.
"""

import myelin
from rigs.case import CONTROL, confirm
from rigs.own_cells import simulate


def spikes_with(refractory, t_ref):
    model = myelin.Model(step=0.1)
    keys = {"threshold": "v > 1", "reset": "v = 0", "refractory": refractory, "params": {"t_ref": t_ref}}
    model.module("m").population(
        "cells", 1, model.cell("once", "dv/dt = (2 - v)/10 : unless refractory", **keys)
    )
    try:
        return [time for time, _ in simulate(model, 100)[0]]
    except myelin.InputError as error:
        if "refractory" not in str(error).splitlines()[0] and "t_ref" not in str(error).splitlines()[0]:
            raise
        return "refused"


def check():
    cases = [("1e9", 0), ("t_ref", 1e9)] if CONTROL else [("inf", 0), ("t_ref", 1e30)]
    got = [spikes_with(*case) for case in cases]
    evidence = (
        f'spikes with refractory = "{cases[0][0]}": {got[0]}; with a t_ref of {cases[1][1]:g}: {got[1]}'
    )
    return all(each in ([7.0], "refused") for each in got), evidence + "; right is [7.0]"


confirm(check)
