"""Ticks computed from lost samples enter the record, which then differs from its replay.

Four nodes in lock-step. The member n2 is paused for the last step, which fills a chunk, and the power fails
while the command lives on. The members n0 and n1 come back with disks from before that step, which is one old
disk more than the manual allows. The command resumes by itself, and the robot goes on with other samples,
while n3, which has the chunk of the lost samples, is away. n3 then returns with that chunk, and the run ends
with 0. `verify` says that copies differ, and a reader, with all nodes up or with n1 down, gets the lost
history with status 0. The robot has its own copy of the run's folder, as on another machine.

Right: the record is that of its replay, or the run or its readers refuse. CONTROL=1 has n3 back first.
"""

import glob
import os
import shutil
import time

from rigs.admitted import (
    STOP,
    Cluster,
    backup,
    bounded,
    brief,
    connect,
    model,
    status,
    tail,
    verified,
    with_role,
    within,
)
from rigs.case import CONTROL, need, say, verdict
from rigs.commands import ON_CLUSTER, crash_all, my, ok, short, spawn, wait

model(homes=[["n0", "n1"], ["n3", "n1"]], deadline=5, delay=20)
c = Cluster(4, "exclusive = true\n")


def step(to, value):
    robot = connect("robots")
    got = bounded(15, lambda: (robot.step(to - robot.tick(), {"range": [value] * 32}), robot.saved())[1])
    say("step:", str(got)[:200])
    return isinstance(got, int)


for _attempt in range(1, 3):
    for old in ("r", "data", "old", "again", "robots"):
        shutil.rmtree(old, ignore_errors=True)
    c.up("n0", "n1", "n2")
    command = spawn(
        "run", "m.toml", "--out", "r", "--ticks", 10000, "--pace", "lockstep", *ON_CLUSTER, out="run.out"
    )
    robot = connect()
    robot.wait_until_running(60)
    c.up("n3")
    backup("r", "robots")

    def all_in():
        s = status()
        return s and not s["degraded"] and s["nodes"][3]["computes"]

    need(within(30, all_in), "n3 does not take part")
    need(with_role("input_log") == ["n0", "n1", "n2"], "other members")
    robot.step(3900, {"range": [1.0] * 32})
    robot.saved()
    time.sleep(1)
    for n in ("n0", "n1"):
        backup("data/" + n, "old/" + n)
    c.tell(STOP, "n2")
    robot.step(400, {"range": [3.0] * 32})
    robot.saved()
    chunk = within(0.3, lambda: glob.glob("data/n3/*/record/1/*/0*"), 0.005)
    c.down()
    robot.close(flush=False)
    say("n3 has", chunk)
    for n in ("n0", "n1"):
        c.empty(n)
        os.rename("old/" + n, "data/" + n)
    if CONTROL:
        c.up("n3")
        time.sleep(1)
    c.up("n0", "n1", "n2")
    within(15, lambda: command.poll() is not None or "under a new clock" in tail("r/run.log"))
    if command.poll() is None and step(9000, 0.3):
        if not CONTROL:
            c.up("n3")
        within(8, all_in)
        step(10000, 0.3)
    ended = wait(command, 10)
    say("run:", ended, tail("r/run.log", 2), brief(status()))
    if ended == 0:
        ok(my("replay", "r", "--out", "again", *ON_CLUSTER))
        replay = ok(my("digest", "again"))
        check = verified(t=5)
        say("verify:", short(check))
        for away in ((), ("n1",)):
            if away:
                c.down(*away)
            record = my("digest", "r")
            say("digest without", away, short(record), "replay:", replay.strip())
            if record[0] == 0 and record[1] != replay:
                verdict(
                    f"the run ended with 0; with {away or 'no node'} down its digest is "
                    f"{record[1].strip()}, status 0, and its replay's {replay.strip()}; verify: "
                    f"{short(check, 120)}"
                )
    crash_all()
verdict()
