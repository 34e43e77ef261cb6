"""In a stored run whose log has ever been founded anew, read errors that pass make a node throw away all its
chunks.

A run is resumed once with `--without`, that node returns, the run finishes, and `verify` passes. Then reading
fails with EIO on the two holders for a few seconds, as when their file server has a hiccup. Nobody types
anything. No byte on any disk is harmed. The repair sends both the setup. Each takes its unreadable setup,
lineage and log for lost ones, and renames every chunk to `*.given-up-N`. Once the disks read again, the
record is gone. With MEMBERS=1 the errors hit the three members of a run on four nodes, and the samples are
gone too.

Right: a file that cannot be read is not taken for missing, so the record is as before. The control has the
same errors in a run without a founding.
"""

import glob
import os
import signal
import time

from rigs.case import CONTROL, need, say, verdict
from rigs.commands import ON_CLUSTER, crash_all, kill, my, ok, short, spawn, wait
from rigs.core import Cluster, model, status, tail, trace, until, verified

ALL = os.environ.get("MEMBERS") == "1"
model(homes=[["n0", "n1"]])
c = Cluster(4 if ALL else 3, head="exclusive = true\n")
c.up()
c.listening()
command = spawn("run", "m.toml", "--out", "r", "--ticks", 16000, "--rover", *ON_CLUSTER, out="run.log")
need(until(500), "the run does not begin")
kill(command)
c.down()
crash_all()
c.up(*(n for n in c.names if CONTROL or n != "n2"))
c.listening("n0", "n1")
command = spawn("resume", "r", *([] if CONTROL else ["--without", "n2"]), out="run.log")
need(until(1500), "the run does not go on")
if not CONTROL:
    c.up("n2")
need(wait(command, 60) == 0, tail("run.log"))
ok(verified())


def read():
    return {table: my("export", "r", table, t=40) for table in ("spikes", "inputs")}


before = {table: ok(r) for table, r in read().items()}
hurt = [n["name"] for n in status()["nodes"] if n["roles"]] if ALL else ["n0", "n1"]
tracers = [trace(c.p[n], "-e", "trace=pread64", "-e", "inject=pread64:error=EIO") for n in hurt]
time.sleep(10)
for t in tracers:
    kill(t, signal.SIGTERM)
said = verified(15)
say("verify afterwards:", short(said, 300))
if ALL and said[0]:
    say("resume:", short(my("resume", "r", t=30), 300))
wrong = [
    f"export {table}: rc={got[0]} {got[2].strip()[-160:]}"
    for table, got in read().items()
    if got[:2] != (0, before[table])
]
verdict(
    wrong
    and f"after passing read errors {len(glob.glob('data/*/*/record/*/*/*.given-up-*'))} chunks are "
    f"renamed to *.given-up-*; "
    + "; ".join(wrong).replace("\n", " ")
)
