"""`listed` makes n * n synapses of n, if the sources have the shape (n, 1) and the rest are flat.

`np.argwhere(mask)`, `table[:, :1]` and `frame[["source"]]` all give that shape. Each source is then joined to
every target, without a word. With the same shape for the weights or the delays, it makes the n synapses that
were meant.

Right: "One synapse for each element. A single number stands for a whole column", or the refusal "need four
columns of numbers, of equal length". A comment in the code means sources and targets to span a grid, but the
manual has no grid.
"""

import warnings

from rigs.case import CONTROL, conclude


def check():
    import myelin
    import numpy as np

    chosen = np.arange(100) % 2 == 0
    sources = np.flatnonzero(chosen) if CONTROL else np.argwhere(chosen)
    model = myelin.Model()
    cells = model.module("cortex").population("cells", 100, "IF_curr_exp")
    try:
        with warnings.catch_warnings(record=True) as warned:
            index = model.project(
                cells, cells, myelin.listed(sources, np.arange(50), np.linspace(1, 2, 50), 1)
            )
    except myelin.InputError as error:
        return False, f"refused: {error}"
    with myelin.connect(myelin.run(model, "run", ticks=10, pace=False)) as run:
        count = len(run.synapses(index))
    return (
        count != 50 and not warned,
        f"50 sources, 50 targets and 50 weights gave {count} synapses in the run",
    )


conclude(check)
