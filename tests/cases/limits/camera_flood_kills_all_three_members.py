"""A 640 x 480 camera that sends 200 frames a second, first long before their ticks and then on time, must not
make the kernel kill nodes of 300 MB. The log must have each frame that was accepted.

In the control it sends one frame a second.
"""

import os
import time

import myelin
import numpy as np
from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, poll
from rigs.limits import Cluster, spawn, status, text, write

N = 640 * 480
GAP = 1000 if CONTROL else 5
c = Cluster(mb=dict.fromkeys("abc", 300)).up()
write(
    "m.toml",
    f'[[module]]\nname = "m"\n[[module.population]]\nname = "p"\nsize = {N}\ncell = "SpikeSourcePoisson"\n'
    f'[[sensor]]\nname = "camera"\nkind = "rate"\nchannels = {N}\nto = "m.p"\ndeadline = 20\ndelay = 35\n',
)
spawn("run", "m.toml", "--out", "r", "--ticks", 1000000, "--split", "off", *ON_CLUSTER, out="r.log")
need(poll(lambda: os.path.exists("r/run.json") and status("r").get("saved_ticks"), 60), text("r.log"))
run = myelin.connect("r")
noise = np.random.default_rng(1).random(2 * N, dtype="f4")


def frame(tick):
    return noise[tick % N :][:N]


start = run.tick() + 2000
receipts = {tick: run.send("camera", tick, frame(tick)) for tick in range(start, start + 2000, GAP)}
for tick in range(start + 2000, start + 5000, GAP):
    while run.tick() < tick and not c.dead():
        time.sleep(0.001)
    receipts[tick] = run.send("camera", tick, frame(tick))
need(
    poll(lambda: c.dead() or all(receipt.done() for receipt in receipts.values()), 120),
    "receipts are missing",
)
if c.dead():
    verdict(f"nodes ended by signal: {c.dead()}")
accepted = {tick for tick, receipt in receipts.items() if receipt.result() == "accepted"}
logged = {
    each.tick
    for each in run.inputs()
    if each.status == "accepted" and (each.values == frame(each.tick)).all()
}
verdict(
    (c.dead() and f"reading ended nodes by signal: {c.dead()}")
    or (logged != accepted and f"the log and the receipts differ in ticks {sorted(logged ^ accepted)}"),
    held=f"all nodes live, {len(accepted)} of {len(receipts)} frames accepted, peaks {c.peaks()}",
)
