"""The model API drops the unit that an array of times carries, and takes its bare numbers for ms.

Spikes at 10 and 20 ms as NumPy's `timedelta64[ns]` become ticks 10,000,000 and 20,000,000, so the source
never fires. A Neo train in seconds fires 1,000 times too early. A listed delay of 200 microseconds becomes
200 ms. Nothing raises or warns. The same spikes as `timedelta64[ms]` are refused.

Right: refuse them ("a wrong type ... is refused before anything starts", H1 and N2), or convert them.
"""

import warnings

from rigs.case import CONTROL, conclude


def check():
    import myelin
    import neo
    import numpy as np

    def ticks(name, train):
        model = myelin.Model()
        model.module("eye").population("input", 1, "SpikeSourceArray", params={"spike_ticks": [train]})
        with myelin.connect(myelin.run(model, name, ticks=2500, pace=False)) as run:
            return [tick for batch in run.spikes() for tick in batch.tick.tolist()]

    def delays(_, given):
        model = myelin.Model(step=0.1)
        cells = model.module("eye").population("cells", 2, "IF_curr_exp")
        return model.synapses(model.project(cells, cells, myelin.listed([0], [1], 1, given))).delay.tolist()

    cases = [
        ("nanoseconds", ticks, np.array([10, 20], "m8[ms]").astype("m8[ns]"), [10, 20]),
        ("seconds", ticks, neo.SpikeTrain([1, 2], units="s", t_stop=3), [1000, 2000]),
        ("microseconds", delays, np.array([200], "m8[us]"), [0.2]),
    ]
    broken, evidence = False, []
    for name, attempt, given, ms in cases:
        try:
            with warnings.catch_warnings(record=True) as warned:
                got = attempt(name, np.array(ms) if CONTROL else given)
            broken |= got != ms and not warned
        except (myelin.InputError, TypeError):
            got = "a refusal"
        evidence.append(f"{attempt.__name__} of {ms} ms, in {'ms' if CONTROL else name}, gave {got}")
    return broken, "; ".join(evidence)


conclude(check)
