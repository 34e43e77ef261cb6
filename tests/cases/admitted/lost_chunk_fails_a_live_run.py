"""A live run fails when an old chunk of its record is lost on both disks, though its command could recompute
it.

Right (promises.md: the run stops "unless its command can recompute"): the run goes on, and the ticks are read
again. CONTROL=1 removes only one copy.
"""

import glob
import os

from rigs.admitted import Cluster, model, saved, tail, until, verified, within
from rigs.case import CONTROL, need, say, verdict
from rigs.commands import ON_CLUSTER, my, ok, short, spawn

model(sensor=False)
c = Cluster(3)
c.up()
command = spawn("run", "m.toml", "--out", "r", "--ticks", 10**6, "--no-reserves", *ON_CLUSTER, out="run.out")
until(13000)
ok(verified())
before = ok(my("digest", "r", "--to", 8000))
chunks = sorted(glob.glob("data/*/*/record/0/*/*"), key=os.path.basename)
copies = [f for f in chunks if os.path.basename(f) == os.path.basename(chunks[0])]
need(len(copies) >= 2, chunks)
say(copies)
for f in copies[:1] if CONTROL else copies:
    os.remove(f)
say("verify:", short(my("verify", "r")))
within(60, lambda: command.poll() is not None or my("verify", "r")[0] == 0, 1)
after = my("digest", "r", "--to", 8000)
failed = (
    command.poll() is not None and f"the run ended with status {command.poll()}: {tail('run.out', 1)[:200]}"
)
if failed:
    say("resume:", short(my("resume", "r", "--ticks", saved() + 500, t=60), 500))
    say("digest:", short(my("digest", "r", "--to", 8000)))
verdict(failed, after[1] != before and "the ticks cannot be read")
