#!/usr/bin/env python3
"""Writes the fault tests' model: the `burst` workload with frequent bursts, and a witness circuit.

The witness is a chain of cells without memory, so what it does follows from the accepted samples by
counting alone. That checks delays and exactly-once delivery without trusting the engine or a replay.

    sensor bits -> entry.cells -> hidden.cells (unrecorded) -> exit.cells -> actuator echo
                        |              |                           |
                        +--------------+---------------------------+--> tally.cells, whose v is probed
"""

import argparse
import bisect
import itertools
import os
import re
import subprocess
import sys
from pathlib import Path

BURST_FIRST, BURST_TICKS, BURST_EVERY = 1000, 100, 1500
# In every area, and with two of the 2 ms loops.
FEW_MODULES = {"retina0", "thalamus0", "thalamus1", "visual0", "visual1", "hippocampus0", "motor0"}
if "MYELIN_SLOWDOWN" in os.environ:  # with a sanitizer, a node cannot keep time with the messages of more
    FEW_MODULES = {"retina0", "thalamus0", "motor0"}

SENSOR, ACTUATOR, CHANNELS = "bits", "echo", 4
SENSOR_DELAY, THRESHOLD = 20, 0.45
HIDDEN_DELAY, EXIT_DELAY = 2, 7
# Weight and delay by source. With these weights, a spike that is lost or doubled changes the sum.
TALLY = {"entry": (1, 255), "hidden": (4, 1), "exit": (16, 3)}
RESETS, RESET_DELAY = "model.resets", 12
TAKES_RESETS = f"\n[resets]\ndeadline = 5\ndelay = {RESET_DELAY}\n"
RECORDED = ["entry", "exit"]

# Two and a half million weights, which make ten pages. Few sources fire, so that it is cheap.
LEARNING_MODULE = """
[[module]]
name = "pupil"
[[module.population]]
name = "inputs"
size = 10000
cell = "SpikeSourcePoisson"
params = { rate = 0.2 }
[[module.population]]
name = "cells"
size = 250
cell = "IF_curr_exp"
params = { i_offset = { uniform = [0.7, 0.8] } }

[[projection]]
from = "pupil.inputs"
to = "pupil.cells"
connect = { fixed_outdegree = 250 }
weight = 0.002
delay = { uniform = [1, 3] }
plasticity = { rule = "stdp", delay_is = "axonal", w_max = 0.004, A_plus = 0.1, A_minus = 0.1 }

[[probe]]
of = "pupil.cells[0:1]"
variable = "v"
""" + "".join(
    f"""
[[projection]]
from = "pupil.inputs[0:1000]"
to = "pupil.cells"
connect = {{ fixed_outdegree = 10 }}
weight = 0.01
delay = 2
plasticity = {{ {rule} }}
"""
    for rule in [
        'rule = "dopamine", delay_is = "axonal", w_max = 0.1, A_plus = 1e-4, A_minus = 1e-4, '
        'modulator = { from = "exit", delay = 4 }',
        'rule = "teacher", w_max = 0.1, teacher = { from = "exit", delay = 4, channels = 1 }',
        'rule = "tsodyks"',
    ]
)

# It never fires, so it costs little. But its checkpoints take over a megabyte, and its estimated work makes a
# run of four nodes generous. It remembers the witness's spikes for seconds, and the tally waits for it.
# A sanitized node keeps time with a fifth of it.
LARGE_CELLS = 20_000 if {"MYELIN_SLOWDOWN", "MYELIN_CLOCK_DIVISOR"} & os.environ.keys() else 100_000
LARGE_MODULE = f"""
[[module]]
name = "large"
[[module.population]]
name = "cells"
size = {LARGE_CELLS}
cell = "IF_curr_exp"
params = {{ cm = 100, tau_m = 2000 }}
initial = {{ v = {{ uniform = [-75, -60] }} }}

[[projection]]
from = "large"
to = "large"
connect = {{ fixed_outdegree = {800_000_000 // LARGE_CELLS} }}
weight = 0.001
delay = 1

[[projection]]
from = "exit"
to = "large"
connect = {{ fixed_outdegree = 1000 }}
weight = 0.01
delay = 4

[[projection]]
from = "large.cells[0:4]"
to = "tally"
connect = "one_to_one"
weight = 64
delay = 4

[[probe]]
of = "large.cells[0:1]"
variable = "v"
"""


def circuit(nodes):
    """Each module is pinned to the next two nodes. Left alone they share one, and no spike has to travel."""
    text, holders = "", itertools.cycle(nodes)
    for name in [*TALLY, "tally"]:
        text += f"""
[[module]]
name = "{name}"
nodes = ["{next(holders)}", "{next(holders)}"]
[[module.population]]
name = "cells"
size = {CHANNELS}
cell = "IF_curr_delta"
record = {"false" if name == "hidden" else "true"}
[module.population.params]
cm = 0.001
tau_m = 0.001
tau_refrac = 0
v_rest = 0
v_reset = 0
v_thresh = {1000 if name == "tally" else THRESHOLD}
"""
    chain = [("entry", "hidden", 1, HIDDEN_DELAY), ("hidden", "exit", 1, EXIT_DELAY)]
    for source, target, weight, delay in chain + [(name, "tally", *link) for name, link in TALLY.items()]:
        text += f'\n[[projection]]\nfrom = "{source}"\nto = "{target}"\nconnect = "one_to_one"\n'
        text += f"weight = {weight}\ndelay = {delay}\n"
    return f"""{text}
[[sensor]]
name = "{SENSOR}"
to = "entry"
channels = {CHANNELS}
deadline = 5
delay = {SENSOR_DELAY}

[[actuator]]
name = "{ACTUATOR}"
from = "exit"
channels = {CHANNELS}
tau = 0.001

[[probe]]
of = "tally"
variable = "v"

[[probe]]
of = "motor0.out[0:1]"
variable = "v"
"""


def model(nodes, neurons=1000, seed=1, whole_brain=False):
    script = Path(__file__).resolve().parents[2] / "benchmarks" / "make_model.py"
    command = [sys.executable, script, "burst", f"--neurons={neurons}", f"--seed={seed}"]
    tables = []
    for table in re.split(r"\n(?=\[\[(?!module\.))", subprocess.check_output(command, text=True)):
        if whole_brain or set(re.findall(r'= "([a-z]+\d+)', table)) <= FEW_MODULES:
            tables.append(table)
    window = f"start = {BURST_FIRST}\nstop = {BURST_FIRST + BURST_TICKS}\nevery = {BURST_EVERY}"
    text, bursts = re.subn(r"start = \d+\nstop = \d+\nevery = \d+", window, "\n".join(tables))
    assert bursts >= len(FEW_MODULES)
    return text.replace('name = "inh"', 'name = "inh"\nrecord = false') + circuit(nodes)


class Prediction:
    """What the circuit must do, given the values of the accepted samples by tick, and accepted resets' ticks.

    A reset cancels the spikes that are under way, and the sensor's input for earlier ticks.
    """

    def __init__(self, accepted, ticks, resets=()):
        self.entry = []
        self.beginnings = [0, *sorted(tick + RESET_DELAY for tick in resets)]
        firing = [False] * CHANNELS
        for tick in range(ticks):
            if sample := accepted.get(tick - SENSOR_DELAY):
                firing = [float(value) >= THRESHOLD for value in sample.split()]
            is_cancelled = tick - SENSOR_DELAY < self.beginning(tick) - RESET_DELAY
            self.entry.append([False] * CHANNELS if is_cancelled else firing)

    def beginning(self, tick):
        return self.beginnings[bisect.bisect_right(self.beginnings, tick) - 1]

    def fires(self, module, tick, delay=0):
        """Or, with a delay, whose spikes arrive after that."""
        cause = tick - delay - {"entry": 0, "hidden": HIDDEN_DELAY, "exit": HIDDEN_DELAY + EXIT_DELAY}[module]
        return self.entry[cause] if cause >= self.beginning(tick) else [False] * CHANNELS

    def spikes(self, tick):
        return [
            f"{tick},{module},cells,{neuron}"
            for module in RECORDED
            for neuron, fires in enumerate(self.fires(module, tick))
            if fires
        ]

    def tally(self, tick):
        arriving = [(weight, self.fires(module, tick, delay)) for module, (weight, delay) in TALLY.items()]
        sums = [sum(weight * fires[neuron] for weight, fires in arriving) for neuron in range(CHANNELS)]
        return [f"{tick},tally,cells,{neuron},v,{value}" for neuron, value in enumerate(sums)]

    def echo(self, tick):
        return f"{ACTUATOR},{tick}," + " ".join(str(1000 * fires) for fires in self.fires("exit", tick))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("nodes", nargs="+", metavar="NODE", help="the names of at least three nodes")
    parser.add_argument("--neurons", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--whole-brain", action="store_true", help=f"all 40 modules, not {len(FEW_MODULES)}")
    print(model(**vars(parser.parse_args())), end="")
