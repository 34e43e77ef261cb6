"""Beside a live run, one lost chunk of a stored run keeps a single copy for about 45 s after `verify` has
named it.

A stored run of 16 modules has 400 MB on each of two nodes, 150 MB of it in the module log. One chunk is
removed from one node, and `verify` names it.

Right (stored-runs.md: noticed "at once by `verify`", and copied at up to 16 MB/s): its 8 MB are back within
10 s. CONTROL=1 has no live run.
"""

import glob
import os
import time
from pathlib import Path

from rigs.admitted import Cluster, model, run_id, until, verified, within
from rigs.case import CONTROL, say, verdict
from rigs.commands import ON_CLUSTER, my, ok, sh, short, spawn

Path("big.toml").write_text(
    "".join(
        f'[[module]]\nname = "m{i}"\nnodes = ["n0", "n1"]\n[[module.population]]\nname = "p"\n'
        f'size = 500\ncell = "IF_curr_delta"\n'
        f'params = {{ i_offset = 0.8 }}\n[[probe]]\nof = "m{i}"\nvariable = "v"\n'
        for i in range(16)
    )
)
model(sensor=False)
c = Cluster(3)
c.up()
ok(my("run", "big.toml", "--out", "r", "--ticks", 12000, "--pace", "off", *ON_CLUSTER))
ok(verified())
if not CONTROL:
    spawn("run", "m.toml", "--out", "live", "--ticks", 10**6, *ON_CLUSTER)
    until(500, run="live")
say(sh("du", "-sm", *glob.glob(f"data/n0/{run_id()}/*")).split())
chunk = max(glob.glob(f"data/n0/{run_id()}/record/*/*/*"), key=os.path.getsize)
size = os.path.getsize(chunk)
os.remove(chunk)
began = time.time()
check = my("verify", "r")
say(f"verify, in {time.time() - began:.1f} s:", short(check))
began = time.time()
again = (lambda: say("verify again:", short(my("verify", "r")))) if os.environ.get("POLL") else (lambda: None)
back = within(100, lambda: os.path.exists(chunk) or again())
took = time.time() - began
said = (
    f"a chunk of {size >> 20} MB was {'back' if back else 'still missing'} {took:.1f} s after "
    f"verify had named it"
)
verdict(took > 10 and said, held="held: " + said)
