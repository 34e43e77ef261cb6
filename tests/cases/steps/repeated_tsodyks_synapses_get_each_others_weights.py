"""`set_projection(weights=[...])` gives repeated synapses of a listed `tsodyks` projection the wrong weights.

A list joins one pair of cells twice. In one projection the two rows have weights that are 200 times apart,
and in another, at a step of 0.1 ms, delays that are over 256 steps apart. The script sets the rows to 1 and
3.

What happens: both synapses then act with the first row's weight, 1. `run.synapses` and `export synapses` list
1 and 3. Setting only the second row, with `synapses=[1]`, changes nothing, though it too is listed.

What is right: each row acts with the weight that it was given, and that the export lists. A refusal of the
call would also do.

CONTROL=1 leaves `tsodyks` out.
"""

from rigs.case import CONTROL, FOLDER, conclude
from rigs.steps import probe_values

# Weights and delays of the two rows, and the call.
CASES = {
    "weights apart": ([2.0, 0.01], [2, 5], {"weights": [1, 3]}),
    "delays apart": ([2.0, 2.0], [2, 30], {"weights": [1, 3]}),
    "second row only": ([1.0, 0.005], [2, 5], {"weights": [3], "synapses": [1]}),
}


def case(folder):
    import myelin
    import numpy as np

    model = myelin.Model(step=0.1)
    module = model.module("m", interventions={"deadline": 0, "delay": 0})
    source = module.population("source", 1, "SpikeSourceArray", params={"spike_ticks": [[20]]})
    # Their `v` is the input of the step.
    params = {"v_rest": 0, "v_reset": 0, "v_thresh": 1e6, "tau_m": 0.001}
    cells = module.population("cells", len(CASES), "IF_curr_delta", params=params)
    rule = None if CONTROL else myelin.tsodyks(U=1)
    for index, (weights, delays, _) in enumerate(CASES.values()):
        model.project(source, cells[index], myelin.listed([0, 0], [0, 0], weights, delays), plasticity=rule)
    model.probe(cells, every=0.1)
    with myelin.start(model, f"{folder}/run", 100, pace="lockstep") as job, job.connect() as run:
        try:
            for index, (_, _, call) in enumerate(CASES.values()):
                run.set_projection(index, 10, **call)
        except myelin.InputError as refusal:
            return False, f"refused: {refusal}"
        run.step(100)
        job.wait()
        v = probe_values(run)
        faulty, told = False, []
        for index, name in enumerate(CASES):
            rows = run.synapses(index)
            acted = [round(float(v[200 + round(10 * float(delay)), index]), 4) for delay in rows.delay]
            faulty |= not np.allclose(acted, [1, 3], rtol=1e-3) or not np.allclose(
                rows.weight, [1, 3], rtol=1e-3
            )
            told.append(f"{name}: listed {rows.weight.tolist()}, acted {acted}")
    return faulty, "; ".join(told)


conclude(lambda: case(FOLDER))
