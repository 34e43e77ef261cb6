"""A replay on a cluster does not outlast a power cut of two minutes: its command fails with "the feeder keeps
dying". (Rig: cases/core.)

The feeder gives up after 60 s of silence (launch/feeder.cpp), each new one fails within 5 s since the
source's nodes are down too, and the fifth such failure ends the command (Child::bury, launch/child.cpp). The
replay then stays halted, and keeps the nodes.

Right: as `run` does, it waits 5 minutes and resumes by itself (C6, C7). CONTROL=1: the same outage under `run
--pace off`.
"""

import myelin
import numpy as np
from rigs.case import CONTROL, hit, need, say, verdict
from rigs.commands import ON_CLUSTER, spawn, wait
from rigs.core import Cluster, brief, model, status, tail, until

c = Cluster(3)
model()
c.up()
c.listening()
END = 40000
with myelin.start("m.toml", "src", END, pace="lockstep", cluster="cluster.toml") as job, job.connect() as run:
    for i in range(END // 500):
        run.step(500, {"range": np.random.default_rng(i).random((500, 32))})
words = ("run", "m.toml", "--ticks", END, "--pace", "off") if CONTROL else ("replay", "src")
cmd = spawn(*words, "--out", "r", "--link-delay", 3, *ON_CLUSTER, out="cmd.log")
s = need(until(500), "no start")
c.down()
hit(s["saved_ticks"] < END // 2, "the power cut came too late")
say("power cut at", s["saved_ticks"])
rc = wait(cmd, 120)
say("command", rc)
c.up()
rc = wait(cmd, 200)
print(tail("cmd.log", 12))
say(brief(status()))
verdict(rc != 0 and f"the command ended with {rc}")
