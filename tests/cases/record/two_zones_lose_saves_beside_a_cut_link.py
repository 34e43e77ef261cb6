"""With two zones, one broken link puts the input log into one zone for as long as it lasts. verify passes,
and that zone's loss takes all since.

Three nodes: two in z0, one in z1. Only the link between the leader (in z0) and the third member is cut. That
one still hears the other member, the robot and every command. 12 s later verify says "ok", with only the "too
few zones" line of a healthy run. Then z0 is lost with its disks: 12,000 saved ticks and 1,700 accepted
samples are gone.

Right: "While both answer, no sample is accepted or acts, and no tick is saved, before the third member has
that on its disk" (zones.md), so the other member should lead. At least verify should fail, since one zone has
every copy of those entries while a node of the other answers.
"""

import os
import shutil
import threading
import time
import warnings

import myelin
from rigs.case import CONTROL, PROGRAM, hit, need, say, verdict
from rigs.network import Net

warnings.simplefilter("ignore")
HOW = os.environ.get("HOW", "leader")
WAIT = float(os.environ.get("WAIT", 12))
c = Net(int(os.environ.get("NODES", 3)), 2, exclusive=True)
m = myelin.Model(seed=1)
cells = m.module("m").population("c", 64, "IF_curr_exp")
m.sensor("range", cells, channels=2, gain=0.2, deadline=15, delay=30)
m.save("m.toml")
c.up()
time.sleep(0.5)
cmd = c.start(
    PROGRAM, "run", "m.toml", "--out", "R", "--ticks", 1000000, "--cluster", "cluster.toml", out="cmd.log"
)
need(c.saved_past(200), "no start")
receipts = []
over = False


def robot():
    run = myelin.connect("R")
    while not over:
        try:
            k = run.tick()
            receipts.append((k, run.send("range", k, [k % 17, 0])))
        except myelin.RunError:
            pass
        time.sleep(0.005)


threading.Thread(target=robot, daemon=True).start()


def seats():
    st = c.status()
    ms = c.role(st, "input_log")
    return (
        ms,
        next((x for x in ms if sum(c.zone[y] == c.zone[x] for y in ms) == 1), None),
        (c.role(st, "input_leader") or [None])[0],
    )


for _ in range(20):
    time.sleep(1)
    members, third, leader = seats()
    if third and leader and (third == leader) == (HOW == "hang"):
        need(not c.verified(), "verify")
        break
    if leader:
        c.tell(leader, 19)
        time.sleep(0.1)
        c.tell(leader, 18)
else:
    hit(False, "the wrong member keeps leading")
pair = [x for x in members if x != third]
say("members", members, "third", third, "leader", leader)
if HOW == "hang" and not CONTROL:
    tracer = c.start(
        "strace",
        "-f",
        "-qq",
        "-o",
        os.devnull,
        "-e",
        "trace=fdatasync,fsync",
        "-e",
        "inject=fdatasync,fsync:delay_enter=30000000",
        "-p",
        c.p[third].pid,
    )
    time.sleep(1)
    mark = c.status()["saved_ticks"]
    need(c.saved_past(mark + 500, 30), "saving does not go on")
    WAIT = 0
elif not CONTROL:
    {
        "leader": lambda: c.cut([leader], [third]),
        "pair": lambda: c.cut(pair, [third]),
        "out": lambda: c.cut([leader], [third], both=False),
        "in": lambda: c.cut([third], [leader], both=False),
        "tcp": lambda: c.cut(pair, [third], only="tcp"),
        "pairout": lambda: c.cut(pair, [third], both=False),
        "zone": lambda: c.cut([leader], [n for n in c.names if c.zone[n] == c.zone[third]]),
    }[HOW]()
time.sleep(WAIT)
before = c.status()
text = c.my("status", "R")[1]
verify = c.my("verify", "R") if HOW != "hang" else ["(not asked)"]
say(text, verify)
members, third, _ = seats()
need(third, members)
lost = [n for n in c.names if c.zone[n] != c.zone[third]]
cmd.kill()
c.down(*lost)
over = True
if HOW == "hang":
    c.tell(third, 9)
    CONTROL or tracer.kill()
    c.down(third)
    c.up(third)
time.sleep(0.5)
for node in lost:
    shutil.rmtree("data/" + node)
for key in list(c.cuts):
    c.heal(key)


def accepted(r):
    try:
        return r.done() and r.result() == "accepted"
    except Exception:
        return False


told = {k for k, r in list(receipts) if accepted(r)}
c.up(*lost)
time.sleep(1)
stop = c.my("stop", "R")
need(stop[0] == 0, stop)
saved = c.status()["saved_ticks"]
kept = {
    int(line.split(",")[1])
    for line in c.my("export", "R", "inputs", "--to", 1000000)[1].splitlines()
    if ",accepted," in line
}
said = (
    f"{before['saved_ticks']} ticks were saved, and {saved} are left; {len(told - kept)} of "
    f"{len(told)} accepted samples are gone; verify had given status {verify[0]}; stop said "
    f"{stop[2]!r}"
)
verdict(said if told - kept or saved < before["saved_ticks"] else "", held=said)
