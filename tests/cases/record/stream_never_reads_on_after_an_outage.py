"""A stream that has raised RunError in an outage of the cluster raises it for ever, though every node is
back.

What happens: a script reads a finished run's spikes and actuator values. The nodes are away for 10 s, and the
streams raise "no node gives a good copy". The nodes return, `verify` passes, and a new stream of the same
connection gives every tick. The old streams keep raising that stale error. A follower is lost in the same way
when its run is stopped without a module's two holders, although `resume` then recomputes that module. What is
right: "After Ctrl-C or a RunError you can read on, from the next tick. Only ticks(), inputs() and
interventions() cannot go on" (python.md).

CONTROL=1: the nodes are back before anything has raised.
"""

import os
import time

import myelin
from rigs.case import need, verdict
from rigs.network import Net
from rigs.network_run import model

TICKS = 300000
c = Net(3)
model()
with open("m.toml", "a") as file:
    file.write(
        '[[module]]\nname = "noise"\n[[module.population]]\nname = "c"\nsize = 100\n'
        'cell = "SpikeSourcePoisson"\nparams = { rate = 100.0 }\n'
    )
c.up()
time.sleep(1)
need(
    c.my(
        "run", "m.toml", "--out", "R", "--ticks", TICKS, "--pace", "off", "--cluster", "cluster.toml", t=100
    )[0]
    == 0,
    "run",
)
run = myelin.connect("R")
streams = {"spikes": run.spikes(), "actuator": run.actuator("arm", 0)}
at = dict.fromkeys(streams, 0)
errors = {}


def read(name, wait):
    try:
        item = streams[name].poll(wait)
    except myelin.RunError as e:
        errors[name] = str(e)
        time.sleep(0.1)
        return
    if item is None:
        return
    start, stop = (item.start, item.stop) if name == "spikes" else (item[0], item[0] + 1)
    if start != at[name]:
        verdict(f"{name} went from tick {at[name]} to {start}")
    at[name] = stop
    return True


def read_until(done, seconds):
    end = time.time() + seconds
    while not done() and time.time() < end:
        for name in streams:
            while at[name] < TICKS and read(name, 0.1):
                pass


need(all(read(name, 20) for name in streams), "first items")
c.down(*c.names)
began = time.time()
read_until(lambda: len(errors) == 2, 2 if os.environ.get("CONTROL") else 70)
away = time.time() - began
need(errors or os.environ.get("CONTROL"), "nothing raised")
c.up()
need(not c.verified(), "verify")
need(max(b.stop for b in run.spikes()) == TICKS, "a new stream")
errors.clear()
read_until(lambda: min(at.values()) == TICKS, 25)
run.close(flush=False)
verdict(
    f"the nodes were away for {away:.0f} s; 25 s after verify passed and a new stream gave all "
    f"{TICKS} ticks, the old ones stand at {at} and raise {errors}"
    if min(at.values()) < TICKS
    else "",
    held=f"held: both streams read on to tick {TICKS}, after an outage of {away:.0f} s",
)
