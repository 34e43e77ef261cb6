"""A 640 x 480 camera that sends 30 frames a second, each on time, makes the kernel kill the three members
within seconds.

Each node has 300 MB, and `check` plans at most 11 for it. The input log's waiting samples, seals and chunks
are in no budget: without a limit, each member took about 700 MB. All members die of the same cause at about
the same moment, so the run halts and nothing on these nodes can be read.

Right: "a node heeds the memory limit", "a shortage costs only time", and a client that floods holds nothing
up. So refuse the model, refuse samples, or let them wait. In the control the camera sends one frame a second.
"""

import json
import os
import threading
import time

import myelin
import numpy as np
from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, poll
from rigs.limits import Cluster, my, spawn, status, text, write

N = 640 * 480
c = Cluster(mb=dict.fromkeys("abc", 300)).up()
write(
    "m.toml",
    f'[[module]]\nname = "m"\n[[module.population]]\nname = "p"\nsize = {N}\ncell = "SpikeSourcePoisson"\n'
    f'[[sensor]]\nname = "camera"\nkind = "rate"\nchannels = {N}\nto = "m.p"\ndeadline = 20\ndelay = 30\n',
)
planned = {
    n: x["memory_bytes"] >> 20
    for n, x in json.loads(my("check", "m.toml", "--json", "--split", "off", *ON_CLUSTER).out)[
        "nodes"
    ].items()
}
command = spawn("run", "m.toml", "--out", "r", "--ticks", 100000, "--split", "off", *ON_CLUSTER, out="r.log")
need(
    poll(
        lambda: command.poll() == 2 or (os.path.exists("r/run.json") and status("r").get("saved_ticks")), 60
    ),
    text("r.log"),
)
if command.poll() == 2:
    verdict(None, held="refused: " + text("r.log"))
run = myelin.connect("r")
start = run.tick() + 200
began = time.time()


def film():
    for tick in range(start, start + 15000, 1000 if CONTROL else 33):
        while run.tick() < tick - 50:
            time.sleep(0.001)
        run.send("camera", tick, np.random.rand(N).astype("f4"))


threading.Thread(target=film, daemon=True).start()
poll(c.dead, 17)
took = time.time() - began
poll(lambda: len(c.dead()) == 3, 3)
verdict(
    c.dead()
    and f"check planned {planned} MB on nodes of 300; after {took:.0f} s of frames, nodes ended by "
    f"signal: {c.dead()}",
    held=f"all nodes live, planned {planned}, peaks {c.peaks()}",
)
