"""A command that waits with --wait fails when one node of the live run that it waits for is restarted.

What happens: run R has four of six nodes, and `run B --nodes 3 --wait` waits. One of R's nodes is killed and
started again, with its disk. R goes on. B leaves the queue and ends with status 1: "node nX refuses the run:
another run is in progress", which is what it was told to wait for. What is right: a run keeps its nodes until
it ends, and with --wait commands are served in order (sharing.md). B runs after R.

CONTROL=1: no node restarts.
"""

import os
import time
from pathlib import Path

from rigs.case import PROGRAM, need, verdict
from rigs.network import Net
from rigs.network_run import begin, model

c = Net(6)
model(modules=12)
cmd = begin(c, "--nodes", 4)
second = c.start(
    PROGRAM,
    "run",
    "m.toml",
    "--out",
    "B",
    "--ticks",
    2000,
    "--cluster",
    "cluster.toml",
    "--nodes",
    3,
    "--wait",
    out="b.log",
)
time.sleep(3)
need(second.poll() is None, "it does not wait: " + Path("b.log").read_text())
what = "no restart"
end = time.time() + 110
for i in range(0 if os.environ.get("CONTROL") else 60):
    st = need(
        c.until(lambda st: c.role(st, "input_leader") and all(n["up"] for n in st["nodes"]), 20),
        "the run does not recover",
    )
    n = c.role(st, "input_log")[i % 3]
    what = f"restart {i + 1}, of {n}"
    c.down(n)
    time.sleep(0.1)
    c.up(n)
    time.sleep(1.5)
    if os.path.exists("B/run.json"):
        time.sleep(10)
    if second.poll() is not None or time.time() > end:
        break
early = second.poll()
need(c.until(lambda st: st["phase"] == "running", 20), "the run does not recover")
need(c.my("stop", "R")[0] == 0, "stop")
rc = second.wait(60)
verdict(
    f"after {what}, with the first run still running, the queued command ended with status {rc}: "
    f"{Path('b.log').read_text().splitlines()[-1]!r}"
    if rc or early is not None
    else "",
    held=f"held: after {what}, the queued run waited for the first one's end, and was carried out",
)
