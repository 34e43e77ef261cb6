"""Ctrl-Z on a `fork` that is copying its past keeps every other user off the idle cluster.

sharing.md says that a command "that is paused, or whose machine dies, is passed after 5 s". Once a command
has chosen its nodes, and until its run has begun, its place lasts 600 s without a sign of life. The nodes do
nothing meanwhile, and `stop ID --cluster` does not free them. The script waits 90 s.

Right: the next command is served within seconds, or at worst after the 30 s of a claim. In the control the
fork is killed and not paused.
"""

import os
import re
import signal

from rigs.case import CONTROL, hit, need, verdict
from rigs.commands import ON_CLUSTER, poll
from rigs.limits import SMALL, Cluster, show, spawn, text, write

c = Cluster().up()
need(
    show(
        "run",
        write("m.toml", SMALL.replace("100", "20000")),
        "--out",
        "parent",
        "--ticks",
        30000,
        "--pace",
        "off",
        *ON_CLUSTER,
    ).status
    == 0,
    "a run",
)
fork = spawn(
    "fork", "parent", "--at", 30000, "--ticks", 30100, "--out", "f", "--pace", "off", *ON_CLUSTER, out="f.log"
)
need(poll(lambda: os.path.exists("f/model.toml"), 60, 0.002), text("f.log"))
fork.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
hit(not os.path.exists("f/run.json"), "the fork had begun")
r = show(
    "run",
    write("s.toml", SMALL),
    "--out",
    "next",
    "--ticks",
    100,
    "--pace",
    "off",
    "--wait",
    *ON_CLUSTER,
    t=90,
)
if r.status == 0:
    verdict(None, held=f"the next run was done after {r.seconds:.1f} s")
stop = show("stop", need(re.search(r"its id is (\w+)", r.err), r)[1], *ON_CLUSTER, t=30)
again = show("run", "s.toml", "--out", "third", "--ticks", 100, "--pace", "off", *ON_CLUSTER, t=20)
verdict(
    f"{r.seconds:.0f} s after the pause, `run --wait` still waited for three idle nodes; `stop ID` "
    f"gave status {stop.status}, and a run after that status {again.status}"
)
