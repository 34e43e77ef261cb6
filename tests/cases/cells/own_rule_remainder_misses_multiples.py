"""In an own rule, `%`, `//` and comparisons of a quotient give other values than Python and Brian2.

What happens: a rule counts its inputs, and adds 1 to w at every 49th: `n += 1; w += n % 49 == 0`. Of the 12
multiples among 600 inputs it misses some, since 49 % 49 is 49 and 49 // 49 is 0. Of the divisors under 300,
that holds for 49, 98, 103, 107, 161, 187, 196, 197, 206, 214, 237, 239, 249 and 253. And `n / 10 <= 0.3` is
false for n = 3, as `n / 100 > 0.35` is true for n = 35.

What is right: own-rules.md promises the language of own cells and double precision, and Brian2's weights.

CONTROL=1 divides by 64 and 8, whose reciprocals are exact.
"""

import myelin
from rigs.case import CONTROL, verdict

EVERY, PARTS = (64, 8) if CONTROL else (49, 10)
TERMS = [f"n % {EVERY} == 0", f"n // {EVERY}", f"n / {PARTS} <= {3 / PARTS}"]

model = myelin.Model()
module = model.module("m")
source = module.population("source", 1, "SpikeSourceArray", params={"spike_ticks": [list(range(1, 601))]})
target = module.population("target", 1, "IF_curr_exp")
for index, term in enumerate(TERMS):
    rule = model.synapse(f"counts{index}", "n : 1", on_pre=f"post += 0; n += 1; w += {term}")
    model.project(source, target, myelin.one_to_one(), weight=0, delay=1, plasticity=rule)
with myelin.connect(myelin.run(model, "run", 700, pace=False, threads=1)) as run:
    found = [run.synapses(index).weight[0] for index in range(len(TERMS))]
right = [sum(eval(term, {"n": float(n)}) for n in range(1, 601)) for term in TERMS]
verdict(*(f"{t} sums to {f}, and not {r}" for t, f, r in zip(TERMS, found, right, strict=True) if f != r))
