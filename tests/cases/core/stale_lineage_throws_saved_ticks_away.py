"""A founding that died long ago makes a later one throw away the only copy of every tick that was saved in
between.

1. The power is cut. `resume --without n2` begins a founding, and n0 crashes between storing its `lineage` and
its `setup`. With FULL=1 it does not crash: its disk is full from that write on. The command fails, and
nothing has been founded. 2. n2 turns out to be sound. With all three back, a plain `resume` goes on in the
old generation, and `verify` passes. 3. n2 crashes, and keeps its disk. n0 and n1 save thousands of ticks
more, which a reader gets. 4. The power is cut, and n1 never returns: the run's first lost disk. `stop
--without n1` exits 0 (HOW=resume tries `resume`). But n0 has set aside its record, its states and its chunks
of the input log from the tick of step 1 on. Nobody else has them.

Right: after step 4, the spikes and samples of step 3 are read as before. The control leaves the failed
command of step 1 out.
"""

import os
import shutil
import time
from pathlib import Path

from rigs.case import CONTROL, need, say, verdict
from rigs.commands import ON_CLUSTER, crash_all, kill, my, ok, short, spawn
from rigs.core import Cluster, model, trace, until, verified

HOW = os.environ.get("HOW", "stop")
model(homes=[["n0", "n1"]])
c = Cluster(3)
c.up()
c.listening()
command = spawn("run", "m.toml", "--out", "r", "--ticks", 10**6, "--rover", *ON_CLUSTER, out="run.log")
need(until(500), "the run does not begin")
kill(command)
c.down()
crash_all()
if not CONTROL:
    c.up("n0", "n1")
    c.listening("n0", "n1")
    time.sleep(1.5)
    # Its first rename puts the lineage in place, and its second the setup.
    calls = "rename,renameat,renameat2"
    trace(
        c.p["n0"],
        "-e",
        "trace=" + calls,
        "-e",
        f"inject={calls}:error=ENOSPC{'' if os.environ.get('FULL') else ':signal=KILL'}:when=2+",
    )
    r = my("resume", "r", "--without", "n2", t=40)
    say("the first resume:", short(r, 600))
    need(r[0] == 1, "it did not fail")
    c.down()
    crash_all()
c.up()
c.listening()
command = spawn("resume", "r", out="run.log")
need(until(2000), "the run does not go on")
say("verify:", ok(verified()).strip())
c.down("n2")
saved = need(until(20000), "the run does not go on without n2")["saved_ticks"]


def read():
    return {table: my("export", "r", table, "--to", saved, t=40) for table in ("spikes", "inputs")}


before = {table: ok(r) for table, r in read().items()}
kill(command)
c.down()
crash_all()
for d in ("data", "r"):
    shutil.copytree(d, d + ".kept")
for _attempt in range(10):
    for d in ("data", "r"):
        shutil.rmtree(d)
        shutil.copytree(d + ".kept", d)
    c.write(["n0", "n1", "n2"])
    c.up("n0", "n2")
    c.listening("n0", "n2")
    r = my(HOW, "r", "--without", "n1", *(["--ticks", saved + 1500] if HOW == "resume" else []), t=70)
    say(HOW, short(r, 300))
    c.write(["n0", "n2"])  # so that readers do not wait for it
    wrong = [
        f"export {table}: rc={got[0]} {got[2].strip()[-160:]}"
        for table, got in read().items()
        if got[:2] != (0, before[table])
    ]
    if wrong:
        say(
            "n0's log:",
            *[line.strip() for line in Path("n0.log").read_text().splitlines() if "aside" in line][-1:],
        )
        verdict(
            f"{saved} ticks were saved and read; after one disk's loss and `{HOW} --without` "
            f"(status {r[0]}): " + "; ".join(wrong).replace("\n", " ")
        )
    c.down()
    crash_all()
verdict()
