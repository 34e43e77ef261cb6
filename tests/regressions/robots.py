"""What the tests of samples and interventions share."""

import json
import os
import subprocess
import sys

import myelin
import numpy as np
from commands import ENDLESS, await_folder
from harness import PATIENCE_S
from lab import ON_CLUSTER

LOCKSTEP = {"pace": "lockstep", "threads": 1}
REFUSALS = (myelin.InputError, myelin.RunError)


def start_run(cli, model, *options, ticks=ENDLESS):
    """Starts `run` on the cluster, and returns the command once it can be connected to."""
    command = cli.start("run", cli.write(model), "--out", "run", "--ticks", ticks, *ON_CLUSTER, *options)
    await_folder(cli, "run")
    return command


def connect_from(lab, host):
    with lab.network.on(host):
        run = myelin.connect("run")
        assert run.wait_until_running()
    return run


def outcome(receipt, seconds=PATIENCE_S):
    """Its status, or the error that it raises."""
    try:
        return receipt.result(seconds)
    except (*REFUSALS, TimeoutError) as error:
        return error


def spike_count(run, **selection):
    return sum(len(batch.tick) for batch in run.spikes(**selection))


def seeing_model(delay=20, **motor):
    """A camera of two rates drives the cells of `motor`, which turn the wheels."""
    model = myelin.Model(seed=1)
    eye = model.module("eye").population("on", 64, "SpikeSourcePoisson")
    cells = model.module("motor", **motor).population("cells", 64, "IF_curr_exp")
    model.project(eye, cells, myelin.one_to_one(), weight=5, delay=2)
    model.sensor("camera", eye, kind="rate", channels=2, deadline=5, delay=delay)
    model.actuator("wheels", cells, channels=2, tau=50)
    return model


def in_own_process(function, *arguments, **environment):
    """For a function that changes its process or sends it signals. Arguments and result pass as JSON."""
    call = f"__import__({function.__module__!r}).{function.__name__}(*json.loads(sys.argv[1]))"
    script = f"import json, os, sys; print(json.dumps({call}), flush=True); os._exit(0)"
    environment = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path), **environment}
    command = [sys.executable, "-c", script, json.dumps(arguments)]
    return json.loads(subprocess.check_output(command, env=environment, timeout=2 * PATIENCE_S))


def film(pixels, last_tick=ENDLESS):
    """Sends the camera of `run` 20 frames a second, each 200 ms early."""
    frames = np.random.default_rng(1).random((16, pixels), np.float32)
    with myelin.connect("run") as run:
        for tick in run.ticks():
            if tick % 50 == 0 and tick < last_tick:
                run.send("camera", tick + 200, frames[tick // 50 % 16])
