"""`run` returns 0 while a learning module's snapshot has only one whole copy, so one machine's loss takes it.

An unpaced run with `--copies 1` takes a snapshot shortly before its end. The nodes are on a network that is
not loopback, with no limit set. As the command returns, the machine that computed is lost for good.

Right: the snapshot is still there. CONTROL=1 waits until `verify` passes before the loss. It takes root, for
network namespaces.
"""

import glob
import shutil

from rigs.admitted import Wired, learner, verified
from rigs.case import CONTROL, say, verdict
from rigs.commands import ON_CLUSTER, my, ok, short

learner(inputs=20000, cells=1000, homes=["n0", "n1"])
c = Wired(3)
for attempt in range(1, 3):
    c.down()
    for old in ("r", "data", "fork"):
        shutil.rmtree(old, ignore_errors=True)
    c.up()
    run = my(
        "run",
        "m.toml",
        "--out",
        "r",
        "--ticks",
        13000,
        "--snapshot-at",
        12800,
        "--pace",
        "off",
        "--split",
        "off",
        "--copies",
        1,
        *ON_CLUSTER,
        t=300,
    )
    ok(run)
    if CONTROL:
        ok(verified(t=60))
    c.down("n0")
    say("run:", short(run), "; pages:", {n: len(glob.glob(f"data/{n}/*/kept-pages/0/*")) for n in c.names})
    c.empty("n0")
    c.up("n0")
    check = verified(t=40)
    say("verify:", short(check))
    if "forks recompute" in check[2] or "snapshot" in check[1]:
        verdict(f"run {attempt} ended with 0, n0 was lost, and verify: {short(check)}")
verdict()
