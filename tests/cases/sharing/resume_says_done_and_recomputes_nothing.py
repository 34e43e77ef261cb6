"""On a cluster, `resume` of a finished run that has lost a module ends with status 0 at once, and restores
nothing.

A run finishes. Both holders of one module come back with empty disks; at most one of them is a member.
`verify` says "no good copy is left" and "`myelin resume` recomputes it". That resume returns within a second
with status 0, "saved 5000 ticks" and "some saved ticks have only one copy for now". They have none, and
`digest` still fails. Typing it again mostly does the same.

Right: "give `myelin resume RUN`. That also restores the record of a finished run" (recomputing.md).

CONTROL=1 makes another run before the resume, so that the nodes have to open this one again.
"""

import shutil
import time

from rigs.case import CONTROL, hit, need, verdict
from rigs.commands import ON_CLUSTER, my, short
from rigs.shared_cluster import Cluster, holders, members, model, status

c = Cluster("abcde")
model(pins={0: "de", 1: "ab", 2: "bc", 3: "ac"})
for i in range(1 if CONTROL else 3):
    A = f"A{i}"
    c.up()
    need(my("run", "m.toml", "--out", A, "--ticks", 5000, *ON_CLUSTER, "--pace", "off")[0] == 0, "run")
    before = my("digest", A)
    s = status(A)
    lost = min((holders(s, f"m{i}") for i in range(4)), key=lambda pair: len(set(pair) & set(members(s))))
    hit(len(set(lost) & set(members(s))) < 2, "each module is on two members")
    c.destroy(*lost)
    c.up(*lost)
    time.sleep(5)
    if CONTROL:
        need(my("run", "m.toml", "--out", "other", "--ticks", 100, *ON_CLUSTER)[0] == 0, "the other run")
    r = my("resume", A, t=50)
    after = my("digest", A)
    evidence = f"try {i + 1}: resume: {short(r)} || digest: {short(after)}"
    if after[:2] != before[:2]:
        verdict(evidence + " || verify: " + short(my("verify", A)))
    c.down()
    shutil.rmtree("data")
verdict(None, held=evidence)
