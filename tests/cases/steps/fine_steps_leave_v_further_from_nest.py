"""At a step of 0.01 ms a current-based cell's `v` is 1e-3 mV from the exact solution, where 1e-5 is promised.

A default `IF_curr_exp` cell gets a constant 0.5 nA. NEST's `iaf_psc_exp` follows the exact solution.

What happens: `v` stops rising 1e-3 mV short of -55 mV. It is 1e-4 short at a step of 0.1 ms, and 2e-5 at 1
ms.

What is right: cells.md says that `v` is "about 1e-5 mV from NEST's", and names no step. This accepts twenty
times that. If the manual is changed to give a figure for each step, this case should be dropped.

CONTROL=1 takes a step of 1 ms.
"""

from rigs.case import CONTROL, FOLDER, conclude
from rigs.steps import probe_values


def case(folder):
    import myelin
    import numpy as np

    step = 1 if CONTROL else 0.01
    model = myelin.Model(step=step)
    model.probe(model.module("m").population("cell", 1, "IF_curr_exp", params={"i_offset": 0.5}))
    with myelin.connect(myelin.run(model, f"{folder}/run", 500, pace=False)) as run:
        v = probe_values(run)[:, 0]
    error = np.abs(v - (-55 - 10 * np.exp(-np.arange(1, 501) / 20))).max()
    return error > 2e-4, f"at a step of {step} ms, v is up to {error:.1e} mV from the exact solution"


conclude(lambda: case(FOLDER))
