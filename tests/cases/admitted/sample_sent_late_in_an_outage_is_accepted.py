"""Samples that are sent long after their deadline during an outage are accepted after the resume, and act.

All nodes of a paced run are killed. Meanwhile the robot sends samples for ticks that, by its connection's
clock, began over 200 ms ago; the deadline is 15 ms. The nodes come back, and the surviving command resumes
the run.

Right, by "a sample that misses its deadline does not act": they are late, or their receipts raise. CONTROL=1
leaves the outage out.
"""

import time

import myelin
from rigs.admitted import Cluster, connect, model, until
from rigs.case import CONTROL, verdict
from rigs.commands import ON_CLUSTER, my, ok, spawn

model()
c = Cluster(3)
c.up()
spawn("run", "m.toml", "--out", "r", "--ticks", 10**6, *ON_CLUSTER, out="run.out")
run = connect()
run.wait_until_running(60)
until(500)
if not CONTROL:
    c.down()
time.sleep(0.4)
sent = {}
for _ in range(200):
    tick = run.tick() - 200
    ago = run.time_until(tick)
    if tick not in sent and ago is not None and ago < -0.15:
        sent[tick] = run.send("range", tick, [5.0] * 32)
    time.sleep(0.002)
if not CONTROL:
    c.up()


def outcome(receipt):
    try:
        return receipt.result(40)
    except (myelin.RunError, myelin.InputError):
        return "raised"


answers = [outcome(r) for r in sent.values()]
until(max(sent, default=0) + 100)
ok(my("stop", "r"))
logged = sum(",accepted," in row for row in ok(my("export", "r", "inputs")).splitlines())
verdict(
    "accepted" in answers
    and f"{answers.count('accepted')} of {len(sent)} samples that were sent 185 ms past their "
    f"deadline were accepted; the log has {logged}",
    held=f"held: {answers.count('late')} of {len(sent)} were late",
)
