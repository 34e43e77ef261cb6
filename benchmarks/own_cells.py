#!/usr/bin/env python3
"""Times cells that are written as equations, on one thread, with every spike recorded.

`region` takes turns with its built-in cell. With --brian, which needs peers/requirements.txt, the
Hodgkin-Huxley networks take turns with Brian2's C++ standalone mode.
"""

import argparse
import re

from program import Program, add_program_option, count, machine, workload
from timed_runs import timed_run

INPUTS = 80  # of each Hodgkin-Huxley cell, at any size
LEAKY_CELL = """
[[cell]]
name = "leaky"
equations = '''
dv/dt = (-65 - v)/tau_m + (exc + inh + I)/cm : unless refractory
dexc/dt = -exc/tau_syn_E
dinh/dt = -inh/tau_syn_I
'''
threshold = "v >= -50"
reset = "v = -65"
refractory = 3.0  # the language counts the spike's own step
receptors = { exc = "exc", inh = "inh" }
params = { cm = 1, tau_m = 1, tau_syn_E = 1, tau_syn_I = 1 }
"""


def as_equations(region: str) -> str:
    text = region.replace("IF_curr_exp", "leaky").replace("tau_refrac = 2.0, ", "")
    text = re.sub(r"(weight = . normal = \[\d.*)", r'\1\nreceptor = "exc"', text)
    text = re.sub(r"(weight = . normal = \[-.*)", r'\1\nreceptor = "inh"', text)
    return text.replace("[[stimulus]]", '[[stimulus]]\nreceptor = "exc"') + LEAKY_CELL


def hodgkin_huxley(neurons: int) -> str:
    """The network of examples/published/hodgkin_huxley.py."""
    text = f"""step = 0.1
[[module]]
name = "cortex"
[[module.population]]
name = "cells"
size = {neurons}
cell = "HH_cond_exp"
params = {{ e_rev_leak = -60, tau_syn_E = 5, tau_syn_I = 10 }}
[module.population.initial]
v.normal = [-65, 5]
h = 0
gsyn_exc.normal = [0.04, 0.015]
gsyn_inh.normal = [0.2, 0.12]
"""
    cut = neurons * 4 // 5
    for first, last, weight, receptor in [(0, cut, 0.006, "excitatory"), (cut, neurons, 0.067, "inhibitory")]:
        text += f"""[[projection]]
from = "cortex.cells[{first}:{last}]"
to = "cortex"
connect.probability = {INPUTS / neurons}
weight = {weight}
delay = 0.1
receptor = "{receptor}"
"""
    return text


def show(name: str, neurons: int, ticks: int, seconds: float, spikes: float) -> None:
    pace, rate_hz = seconds * 1000 / ticks, spikes * 1000 / ticks / neurons
    print(f"{name:24} {neurons:7} cells {pace:8.3f} s a simulated second, {rate_hz:.2f} Hz", flush=True)


def show_myelin(program: Program, name: str, text: str, neurons: int, ticks: int) -> None:
    with timed_run(program, text, ticks, 1) as run:
        seconds, spikes = (run.per_simulated_second(figure) * ticks / 1000 for figure in ("wall_s", "spikes"))
    show(name, neurons, ticks, seconds, spikes)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_program_option(parser)
    parser.add_argument("--repeats", type=count, default=3)
    parser.add_argument("--brian", action="store_true")
    options = parser.parse_args()
    print(machine())
    region = workload("region")
    for _ in range(options.repeats):
        show_myelin(options.myelin, "region", region, 200_000, 5000)
        show_myelin(options.myelin, "region as equations", as_equations(region), 200_000, 5000)
        for neurons, ticks in [(4000, 3000), (200_000, 128)]:
            show_myelin(options.myelin, "Hodgkin-Huxley", hodgkin_huxley(neurons), neurons, ticks)
            for precision in ("float32", "float64") if options.brian else ():
                from peers.brian_hodgkin_huxley import time_hodgkin_huxley

                figures = time_hodgkin_huxley(neurons, INPUTS, ticks, precision)
                show(f"  in Brian2, {precision}", neurons, ticks, *figures)


if __name__ == "__main__":
    main()
