"""`resume` of a finished local run exits 0 and recomputes nothing, though a chunk has no good copy, if the
record takes over 3 s to read.

A module's late chunk is damaged on one holder, whose twin has lost its copy of that file to the same damage.
`verify` fails, and the manual says to type `resume`. That prints "saved N ticks" and exits 0, however often
it is given, and the ticks stay unreadable. Here strace makes each read take 20 ms, in place of a record of
gigabytes.

Right (13.3, recomputing.md): it "recomputes what it finds lost", or "ends with status 1 and names the ticks".
The control reads at full speed, and the chunk is recomputed.
"""

import glob
import os
import shutil

from rigs.case import CONTROL, PROGRAM, hit, need, verdict
from rigs.commands import my, short, show, start, wait
from rigs.shared_cluster import last, model

need(shutil.which("strace"), "strace")
model(mods=2)
need(
    my("run", "m.toml", "--out", "r", "--ticks", 200000, "--pace", "off", "--threads", 1, t=200)[0] == 0,
    "the run",
)
digest = my("digest", "r")[1]
copies = glob.glob("r/nodes/*/*/record/1/0000/00000046")
need(len(copies) >= 2, "two copies")
hit(len(copies) == 2, "a stand-in has a third copy")
for chunk in copies:
    with open(chunk, "r+b") as file:
        file.seek(os.path.getsize(chunk) // 2)
        file.write(bytes(300))
need(show("verify", "r")[0] == 1, "verify sees no damage")
SLOW = [
    "strace",
    "-f",
    "-qq",
    "-o",
    os.devnull,
    "-e",
    "trace=pread64",
    "-e",
    "inject=pread64:delay_enter=20000",
]
result = wait(start([*SLOW * (not CONTROL), PROGRAM, "resume", "r"], out="resume.err"), 400)
need(result is not None, "resume does not end")
after = my("digest", "r")
verdict(
    after[1] != digest and f"resume gives {result} with '{last('resume.err')}', and digest {short(after)}"
)
