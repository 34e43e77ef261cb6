"""`export synapses` fails if one holder dies while it sends a learning module's pages, though the other has
them all. (Rig: cases/core.)

Search::pages_on (fork/snapshot_search.cpp) ties a snapshot's pages to the node that answered first. FORK=1
shows it for `fork`.

Right: the reader goes on with the other copy (L11, J7; M3 for a fork). CONTROL=1: the same slow disk, and no
death.
"""

import glob
import hashlib
import os
import re
import subprocess
import time
from pathlib import Path

from rigs.case import CONTROL, hit, need, say, verdict
from rigs.commands import ON_CLUSTER, my, ok, spawn, wait
from rigs.core import Cluster, model, trace, verified

c = Cluster(4, head="exclusive = true\n")
model(learn=2500, sensor=False)
t = Path("m.toml").read_text().replace('name = "L"\n', 'name = "L"\nnodes = ["n0", "n1"]\n')
Path("m.toml").write_text(t)
c.up()
c.listening()
ok(my("run", "m.toml", "--out", "r", "--ticks", 9000, "--pace", "off", *ON_CLUSTER, t=250))
ok(verified())
words = ("export", "r", "synapses", "--module", "L")
want = hashlib.md5(ok(my(*words)).encode()).hexdigest()
pages = sorted(glob.glob(c.folder("n0") + "/pages/*/*"))
need(len(pages) >= 3, "no pages")
trace(
    c.p["n0"],
    *[x for p in pages for x in ("-P", p)],
    "-e",
    "trace=openat",
    "-e",
    "inject=openat:delay_exit=300000",
)
FORK = os.environ.get("FORK") == "1"
if FORK:
    words = ("fork", "r", "--at", 9000, "--ticks", 9100, "--pace", "off", "--out", "f")


def received():
    """By the command, from n0."""
    rows = subprocess.run(
        ["ss", "-HtinpO", "dst", c.addr["n0"]], capture_output=True, text=True, check=True
    ).stdout.splitlines()
    return sum(
        int(n) for row in rows if f"pid={p.pid}," in row for n in re.findall(r"bytes_received:(\d+)", row)
    )


p = spawn(*words, out="out.csv", err="out.err")
while p.poll() is None and not CONTROL:
    if received() > 3e6:
        c.down("n0")
        break
    time.sleep(0.02)
rc = wait(p, 200)
wrong = rc != 0 or (not FORK and hashlib.md5(Path("out.csv").read_bytes()).hexdigest() != want)
hit(CONTROL or wrong or c.p["n0"].poll() is not None, "the pages did not come from n0")
say(rc, Path("out.err").read_text())
rc and say("the same command again:", my(*words)[0])
verdict(wrong and f"{words[0]} ended with {rc}, beside a sound holder")
