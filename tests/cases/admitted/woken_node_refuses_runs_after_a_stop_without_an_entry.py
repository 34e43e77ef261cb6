"""A member that was given up and wakes keeps the stopped run for live, if the founding of that `stop` added
no entry.

The power fails while a `stop` is only in the leader's log, and it and a second member are backed up. The run
is resumed and goes on. The third is paused, the two are restored (more old disks than the manual allows), and
`stop --without` the third ends the run. Another run passes, and the third wakes.

Right: it learns of the end, and a new run can have all three nodes. CONTROL=1 lets the first `stop` finish.
"""

import os
import time

from rigs.admitted import (
    CONT,
    STOP,
    Cluster,
    backup,
    connect,
    model,
    records,
    run_id,
    status,
    tail,
    trace,
    until,
    with_role,
    within,
)
from rigs.case import CONTROL, need, say, verdict
from rigs.commands import ON_CLUSTER, STARTED, crash_all, kill, my, ok, short, spawn

model(homes=[["n0", "n2"]])
model("other.toml", sensor=False)
c = Cluster(3, "exclusive = true\n")
c.up()
command = spawn("run", "m.toml", "--out", "r", "--ticks", 10**6, "--pace", "lockstep", *ON_CLUSTER)
with connect() as robot:
    robot.step(128, {"range": [1.0] * 32})
until(128)
kill(command)
time.sleep(2)
(lead,) = with_role("input_leader")
away, second = [n for n in ("n1", "n0", "n2") if n != lead]
if CONTROL:
    ok(my("stop", "r"))
    time.sleep(1)
else:
    logs = [f"data/{n}/{run_id()}/input-log/input.log" for n in c.names]
    for n, log in zip(c.names, logs):
        if n != lead:
            trace(c.p[n].pid, "write", "delay_enter=900ms", [log])
    sizes = [len(records(log)) for log in logs]
    spawn("stop", "r")
    need(
        within(20, lambda: any(len(records(log)) > size for log, size in zip(logs, sizes)), 0.005),
        "no stop in the log",
    )
    say("last record:", records(logs[c.names.index(lead)])[-1][1][-40:])
crash_all()
for p in STARTED[::-1]:
    kill(p)
for n in (lead, second):
    backup("data/" + n, "old/" + n)
c.up()
time.sleep(2)
command = spawn("resume", "r")
need(within(30, lambda: status().get("phase") == "running"), "no resume")
with connect() as robot:
    for _ in range(38):
        robot.step(50, {"range": [2.0] * 32})
kill(command)
c.tell(STOP, away)
c.down(lead, second)
for n in (lead, second):
    c.empty(n)
    os.rename("old/" + n, "data/" + n)
c.up(lead, second)
stop = my("stop", "r", "--without", away)
say("stop:", short(stop))
ok(stop)
ok(my("run", "other.toml", "--out", "between", "--ticks", 100, *ON_CLUSTER))
c.tell(CONT, away)
time.sleep(15)
new = my("run", "other.toml", "--out", "next", "--ticks", 100, *ON_CLUSTER, t=40)
say(away, tail(away + ".log", 4))
verdict(new[0] != 0 and f"15 s after {away} woke, a new run: " + short(new))
