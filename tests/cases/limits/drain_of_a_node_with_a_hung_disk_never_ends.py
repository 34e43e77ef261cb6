"""`cluster drain` of an idle node whose disk hangs neither ends nor says anything.

The node's stored run has long been copied to others, and `verify` passes. One more run has come and gone
since the disk hung. The script waits 130 s, twice as long as a drain gives a copy that stands still. The hang
is made by strace, which delays the node's reads and syncs.

Right: the drain returns, or is refused with a reason. In the control the disk does not hang.
"""

import os
import shutil
import subprocess
import time

from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER
from rigs.limits import SMALL, Cluster, show, write

need(shutil.which("strace"), "strace is not installed")
c = Cluster("abcde").up()
write("s.toml", SMALL)
need(
    show(
        "run",
        write("p.toml", SMALL.replace('name = "m"', 'name = "m"\nnodes = ["a", "b"]')),
        "--out",
        "r",
        "--ticks",
        5000,
        "--pace",
        "off",
        *ON_CLUSTER,
    ).status
    == 0,
    "a run",
)
calls = "getdents64,pread64,fsync,fdatasync"
if not CONTROL:
    tracer = subprocess.Popen(
        [
            "strace",
            "-f",
            "-qq",
            "-o",
            os.devnull,
            "-p",
            str(c.p["a"].pid),
            "-e",
            "trace=" + calls,
            "-e",
            f"inject={calls}:delay_enter=1000s",
        ]
    )
    time.sleep(1)
    need(tracer.poll() is None, "strace cannot attach")
need(
    show("run", "s.toml", "--out", "later", "--ticks", 2000, "--pace", "off", *ON_CLUSTER).status == 0,
    "a later run",
)
time.sleep(12)
verified = show("verify", "r").status
r = show("cluster", "drain", "cluster.toml", "a", t=130)
verdict(r.status == "HUNG" and f"verify had status {verified}; the drain: {r}", held=str(r))
