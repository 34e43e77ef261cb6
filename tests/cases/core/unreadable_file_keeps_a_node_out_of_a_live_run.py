"""One file that cannot be read keeps a restarted node out of a live run for as long as that lasts, and
`status` calls the node silent.

Three nodes. n1 restarts, and reading its `input.log` gives EIO, as on a bad sector (FILE=setup does the same
to its setup). The rest of its disk is sound, and a file that is put in that one's place is readable. n1 logs
"cannot take part in the run" five times a second, and never rejoins. `verify` fails for good, and the next
restart of either other node would halt the run.

Right: the file is set aside or replaced, as happens to every other file and to this one once the run has
ended, and the node catches up. The control restarts the node with a flipped byte in that file instead.
"""

import os
import shutil
import signal
import time
from pathlib import Path

from rigs.case import CONTROL, FOLDER, need, verdict
from rigs.commands import ON_CLUSTER, kill, my, ok, short, spawn
from rigs.core import Cluster, model, status, trace, until, verified

FILE = os.environ.get("FILE", "input-log/input.log")
need(shutil.which("strace"), "strace is not installed")
model()
c = Cluster(3)
c.up()
c.listening()
command = spawn("run", "m.toml", "--out", "r", "--ticks", 10**6, "--rover", *ON_CLUSTER, out="run.log")
need(until(1000), "the run does not begin")
ok(verified())
c.down("n1")
path = c.folder("n1") + "/" + FILE
held_open = open(path, "r+b")  # noqa: SIM115
bad = os.fstat(held_open.fileno()).st_ino
tracer = None
if CONTROL:
    held_open.seek(200)
    byte = held_open.read(1)
    held_open.seek(200)
    held_open.write(bytes([byte[0] ^ 85]))
    held_open.flush()
    c.up("n1")
else:
    c.pre["n1"] = ["sh", "-c", 'sleep 1; exec "$@"', "sh"]
    c.up("n1")
    tracer = trace(c.p["n1"], "-P", path, "-e", "trace=read,pread64", "-e", "inject=read,pread64:error=EIO")
end = time.time() + 75
time.sleep(2)
while time.time() < end:
    if tracer and not (os.path.exists(path) and os.stat(path).st_ino == bad):
        kill(tracer, signal.SIGTERM)  # the bad sector is out of the way
    said = my("verify", "r")
    degraded = status().get("degraded")
    if said[0] == 0 and not degraded:
        verdict()
    time.sleep(1)
tries = sum("cannot take part" in line for line in Path("n1.log").read_text().splitlines())
verdict(
    f"75 s after its restart n1 has failed to join {tries} times; status: {degraded}; verify: "
    f"{short(said).replace(FOLDER, '')}"
)
