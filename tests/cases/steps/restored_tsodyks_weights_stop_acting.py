"""A `tsodyks` projection that is scaled up and then set back, trial after trial, ends up sending nothing.

Each trial triples the projection with `set_projection(scale=3)`, and then restores it with
`set_projection(weights=0.3)`. One spike crosses the restored synapse in each trial.

What happens: what the spike delivers drifts from trial to trial, and from the 16th on it is 0. All the while
`run.synapses` and `export synapses` list 0.3. No error or warning is given.

What is right: after `weights=0.3` a rested synapse delivers U times 0.3, in every trial, as a static
projection or one that learns does. A refusal of the call would also do.

CONTROL=1 sets the tripled weight with `weights=` instead of `scale=`.
"""

from rigs.case import CONTROL, FOLDER, conclude
from rigs.steps import probe_values

TRIALS, LENGTH, WEIGHT, U, FACTOR = 25, 100, 0.3, 0.5, 3


def case(folder):
    import myelin

    model = myelin.Model()
    module = model.module("m", interventions={"deadline": 0, "delay": 0})
    times = [trial * LENGTH + 70 for trial in range(TRIALS)]
    source = module.population("source", 1, "SpikeSourceArray", params={"spike_ticks": [times]})
    # Its `v` is the input of the step.
    cell = module.population(
        "cell", 1, "IF_curr_delta", params={"v_rest": 0, "v_reset": 0, "v_thresh": 1e6, "tau_m": 0.01}
    )
    rule = myelin.tsodyks(U=U, tau_rec=1)
    index = model.project(source, cell, myelin.one_to_one(), weight=WEIGHT, delay=1, plasticity=rule)
    model.probe(cell)
    ticks = TRIALS * LENGTH
    with myelin.start(model, f"{folder}/run", ticks, pace="lockstep") as job, job.connect() as run:
        try:
            for trial in range(TRIALS):
                stronger = {"weights": FACTOR * WEIGHT} if CONTROL else {"scale": FACTOR}
                run.set_projection(index, trial * LENGTH, **stronger)
                run.set_projection(index, trial * LENGTH + 50, weights=WEIGHT)
        except myelin.InputError as refusal:
            return False, f"refused: {refusal}"
        run.step(ticks)
        job.wait()
        sent = probe_values(run)[[time + 1 for time in times], 0]
        listed = [float(run.synapses(index, time).weight[0]) for time in times]
    wrong = [trial for trial in range(TRIALS) if abs(sent[trial] / (U * WEIGHT) - 1) > 1e-4]
    faulty = bool(wrong) or any(abs(weight / WEIGHT - 1) > 1e-4 for weight in listed)
    return faulty, (
        f"{len(wrong)} of {TRIALS} trials delivered other than {U * WEIGHT:g}, and "
        f"{int((sent == 0).sum())} nothing; "
        f"trials 14 to 19: {[round(float(value), 4) for value in sent[13:19]]}; "
        f"listed weights {min(listed):g} to {max(listed):g}"
    )


conclude(lambda: case(FOLDER))
