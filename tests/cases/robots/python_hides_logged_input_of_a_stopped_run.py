"""In a stopped run, Python's interventions() and inputs() leave out what the log has for later ticks,
whatever `stop` is.

A script sends `scale=0.5` for tick 5,000, and closes without the answer, so its receipt raises RunError. The
run is stopped before that tick. As the guide says, the script asks the log: interventions(0, 10_000) is
empty. So after the resume it sends the change again. Both act, and the weights end at a quarter.

Right: "`RunError` means that the answer is unknown; `inputs()` then has it"; those calls give "each logged"
sample or intervention "of those ticks" (python.md). `myelin export RUN inputs --to 10000` does list it (the
control).
"""

import signal
import time

import myelin
from rigs.case import CONTROL, conclude, hit, need
from rigs.commands import poll
from rigs.robots import Cluster, command, spawn, until


def case():
    model = myelin.Model()
    eye = model.module("eye").population("on", 8, "SpikeSourcePoisson", params={"rate": 50})
    cells = model.module("motor", interventions={"deadline": 5, "delay": 20}).population(
        "cells", 8, "IF_curr_exp"
    )
    model.project(eye, cells, myelin.one_to_one(), weight=1, delay=3)
    cluster = Cluster()
    running = cluster.run(model, "run", 10_000, "--pace", "lockstep")
    first = myelin.connect("run")
    first.step(100)
    cluster.signal(signal.SIGSTOP)  # for a moment, so that the answer comes too late
    receipt = first.set_projection(0, 5000, scale=0.5)
    time.sleep(0.05)
    first.close(flush=False)
    cluster.signal(signal.SIGCONT)
    try:
        answer = receipt.result()
    except myelin.RunError:
        answer = "RunError"
    with myelin.connect("run") as run:
        logged = poll(lambda: list(run.interventions()), 10)
        hit(logged or answer != "RunError", "the connection closed before it had sent the intervention")
        need(logged, f"the live run does not list it, though it was {answer}")
        command("stop", "run")
        running.wait(30)
        if CONTROL:
            listed = command("export", "run", "inputs", "--to", 10_000).stdout.splitlines()[1:]
        else:
            listed = list(run.interventions(0, 10_000))
        spawn("resume", "run", "--ticks", 10_000)
        until(lambda: run.wait_until_running(1), "the run goes on")
        if not listed:
            need(run.set_projection(0, 5000, scale=0.5).result() == "accepted", "the second was refused")
        run.step(6000)
        weight = run.synapses(0).weight[0]
    return (
        not listed,
        f"receipt: {answer}; the stopped run listed {len(listed)} interventions; the weight ends at "
        f"{weight:g} of 1",
    )


conclude(case)
