"""Spikes go round a ring of modules with different steps while nodes fail. Counting gives their times."""

import math
import os
import signal
from fractions import Fraction
from itertools import cycle

from models import cells, module, projection

# By module: its steps in a tick, and in those the delay from the module before and that from `a` to `b`.
RING = {"fine": (10, 23, 3), "whole": (1, 2, 1), "third": (3, 4, 3), "finest": (100, 301, 7)}
STARTS = [0, 7, 13, 29]  # the steps of `fine` in which each neuron's chain is set off
HIDDEN = ("third", "b")
END = 7001


def ring():
    relay = {"cm": 0.001, "tau_m": 0.001, "tau_refrac": 0, "v_rest": 0, "v_reset": 0, "v_thresh": 0.5}
    text = ""
    for before, (name, (steps, outer, inner)) in zip(["finest", *RING], RING.items()):
        populations = [cells(each, len(STARTS), "IF_curr_delta", **relay) for each in "ab"]
        text += module(name, *populations).replace(f'"{name}"\n', f'"{name}"\nstep = {1 / steps}\n', 1)
        text += projection(f"{before}.b", f"{name}.a", "one_to_one", 1, outer / steps)
        text += projection(f"{name}.a", f"{name}.b", "one_to_one", 1, inner / steps)
    before, name, after = text.partition(f'name = "{HIDDEN[0]}"')
    text = before + name + after.replace(f'name = "{HIDDEN[1]}"', f'name = "{HIDDEN[1]}"\nrecord = false', 1)
    start = cells("start", len(STARTS), "SpikeSourceArray", spike_ticks=[[step / 10] for step in STARTS])
    return (
        "step = 0.1\n" + text + module("start", start) + projection("start", "fine.a", "one_to_one", 1, 2.3)
    )


def predicted():
    spikes = []
    for neuron, start in enumerate(STARTS):
        spikes.append((start // 10, len(RING), "start", "start", neuron, start % 10))
        ms = Fraction(start + 1, 10)
        for index, (name, (steps, *delays)) in cycle(enumerate(RING.items())):
            if ms > END:
                break
            for population, delay in zip("ab", delays):
                end = math.ceil(ms * steps) + delay
                ms, (tick, step) = Fraction(end, steps), divmod(end - 1, steps)
                if tick < END and (name, population) != HIDDEN:
                    spikes.append((tick, index, name, population, neuron, step))
    return [",".join(map(str, [tick, *rest])) for tick, _, *rest in sorted(spikes)]


def test_every_spike_keeps_its_step_through_a_loss_a_crash_a_fork_and_a_replay(myelin):
    machines = ["--nodes", 4, "--threads", 1]
    options = [*machines, "--copies", 1, "--split", "third=2,whole=2"]
    myelin.start("run", myelin.write(ring()), "--out", "run", "--ticks", END - 500, *options)
    nodes = myelin.wait_for_saved("run", 1000)["nodes"]
    os.kill(max(nodes, key=lambda node: len(node["computes"]))["pid"], signal.SIGKILL)
    myelin.wait_for_saved("run", 4200)
    myelin.end_all()
    myelin("resume", "run", "--ticks", END)
    myelin("verify", "run", "--rebuild")
    myelin("fork", "run", "--at", 3333, "--out", "fork", "--ticks", END, "--pace", "off", *machines)
    myelin("replay", "run", "--out", "replay", "--split", "off", *machines)
    expected = predicted()
    for run in ["run", "fork", "replay"]:
        assert myelin.export(run, "spikes").splitlines()[1:] == expected
        assert myelin.digest(run) == myelin.digest("run")
