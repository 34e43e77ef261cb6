"""A rule that follows a rhythm, by sin(2*pi*f*t/1000), learns ever more wrongly, and then fails the run.

What happens: `w = sin(2*pi*40*t/1000)` at one input. After an hour it is off by up to 0.03. From tick
3,978,874 on (66 minutes at 40 Hz, 5.5 hours at 8 Hz) it is NaN, and the run fails, as any resume must.

What is right: own-rules.md says that a rule has the language of own cells, and all in double precision.
own-cells.md: "What depends only on parameters and t is worked out in double precision, so sin(2*pi*t/25) is
still right after days." Brian2 has it right too.

CONTROL=1 writes (t % 25) for t, which is the same angle.
"""

import math

import myelin
from rigs.case import CONTROL, verdict


def fault_at(first):
    model = myelin.Model()
    module = model.module("m")
    ticks = [first + 100 + each for each in range(25)]
    source = module.population("source", 25, "SpikeSourceArray", params={"spike_ticks": [[k] for k in ticks]})
    target = module.population("target", 25, "IF_curr_exp")
    rule = model.synapse("gamma", on_pre=f"w = sin(2*pi*40*{'(t % 25)' if CONTROL else 't'}/1000)")
    model.project(source, target, myelin.one_to_one(), weight=0, delay=1, plasticity=rule)
    try:
        folder = myelin.run(model, f"run{first}", 200, pace=False, threads=1, first_tick=first)
    except myelin.RunError as error:
        return f"from tick {first} the run fails: {str(error).splitlines()[-1]}"
    with myelin.connect(folder) as run:
        weights = run.synapses(0).weight
    error = max(abs(w - math.sin(2 * math.pi * (k + 1) / 25)) for w, k in zip(weights, ticks, strict=True))
    return error > 1e-5 and f"at tick {first} a weight is off by {error:.2g}"


verdict(fault_at(4096 * 879), fault_at(4096 * 1000))
