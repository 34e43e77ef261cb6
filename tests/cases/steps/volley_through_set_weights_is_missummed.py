"""Once a static projection's weights have been set, a volley through it is no longer summed exactly.

A million fibres of 0.1 mV fire together onto an `IF_curr_delta` cell, and 200,000 of 0.00005 mV onto an
`Izhikevich` cell. Before the volley the script sets the weights to the value that they have already.

What happens: `v` jumps by 100,958 mV and 9.991 mV. Without the call it jumps by 100,000 and 10.

What is right: cells.md says that the sum of a step's weights is "exact as an integer, for any number of
spikes, then rounded to single precision". A refusal of the call would also do.

CONTROL=1 leaves the call out.
"""

from rigs.case import CONTROL, FOLDER, conclude
from rigs.steps import probe_values

DELTA = {"v_rest": 0, "v_reset": 0, "v_thresh": 1e9}
CASES = [("Izhikevich", {}, 200_000, 5e-5), ("IF_curr_delta", DELTA, 1_000_000, 0.1)]


def case(folder):
    import myelin

    model = myelin.Model()
    module = model.module("m", interventions={"deadline": 0, "delay": 0})
    volley = {"rate": 1000, "start": 10, "duration": 1}
    fibres = module.population("fibres", 1_000_000, "SpikeSourcePoisson", params=volley, record=False)
    for name, params, count, weight in CASES:
        cell = module.population(name, 1, name, params=params)
        model.project(fibres[:count], cell, myelin.all_to_all(), weight=weight, delay=1)
        model.probe(cell)
    with myelin.start(model, f"{folder}/run", 16, pace="lockstep") as job, job.connect() as run:
        try:
            for index, (_, _, _, weight) in enumerate([] if CONTROL else CASES):
                run.set_projection(index, 5, weights=weight)
        except myelin.InputError as refusal:
            return False, f"refused: {refusal}"
        run.step(16)
        job.wait()
        faulty, told = False, []
        for index, (name, _, count, weight) in enumerate(CASES):
            v = probe_values(run, index)[:, 0]
            faulty |= abs((v[11] - v[10]) / (count * weight) - 1) > 1e-4
            told.append(f"{name}: {count} inputs of {weight:g} moved v by {v[11] - v[10]:.6g}")
    return faulty, "; ".join(told)


conclude(lambda: case(FOLDER))
