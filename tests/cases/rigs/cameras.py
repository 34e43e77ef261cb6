"""A run on a cluster whose one module takes a camera's frames."""

import json
import os
import threading
import time

import myelin
import numpy as np

from rigs.case import need
from rigs.commands import ON_CLUSTER, poll
from rigs.limits import spawn, status, text, write

PIXELS = 100_000


def saved():
    return (os.path.exists("r/run.json") and status("r").get("saved_ticks")) or 0


def start_filming(gap, nodes=""):
    """Starts the run `r`, and sends it 400 kB for every `gap` ticks."""
    pin = f"nodes = {json.dumps(list(nodes))}\n" if nodes else ""
    write(
        "m.toml",
        f'[[module]]\nname = "m"\n{pin}[[module.population]]\nname = "p"\nsize = {PIXELS}\n'
        'cell = "SpikeSourcePoisson"\n[[sensor]]\nname = "camera"\nkind = "rate"\n'
        f'channels = {PIXELS}\nto = "m.p"\ndeadline = 20\ndelay = 35\n',
    )
    spawn("run", "m.toml", "--out", "r", "--ticks", 1_000_000, "--split", "off", *ON_CLUSTER, out="r.log")
    need(poll(saved, 60), text("r.log"))
    run = myelin.connect("r")

    def film():
        tick = 0
        while not run.ended():
            if (due := (run.tick() + 20) // gap * gap) > tick:
                tick = due
                run.send("camera", tick, np.random.rand(PIXELS).astype("f4"))
            time.sleep(0.001)

    threading.Thread(target=film, daemon=True).start()
