"""A fork of a lock-step run loses both holders of a module. The nodes recompute the same ticks for ever, the
command leaves it to them, and readers wait without limit. No --keep is involved.

Right (recomputing.md): "the loss of both of its holders costs time, and no data". The control's parent has no
first step of 5 ticks, so some of its steps end at a multiple of 32.

Cause: in inherited ticks only Saves at a multiple of 32 are checked (checkable_save), and a lock-step
parent's mostly end where its steps do. After two chunks without one, RetracedTail::confirm yields three at
once. Refiller::keep holds only the last two, so the wanted one is gone, and begin_job() starts again. The
keeper still reports kUnderWay, so Restorer::survey never finds the loss overdue. Whether a parent has such a
stretch is luck: likely on a quiet machine, rare on a busy one.
"""

import time

import myelin
from rigs.case import CONTROL, say, verdict
from rigs.commands import ON_CLUSTER, ok, short, show, spawn, text, wait
from rigs.shared_cluster import Cluster, holders, last, members, until

PARENT = "/dev/shm/parent"  # a quiet disk
STEP = 100
TICKS = 200_000 + (0 if CONTROL else 5)
model = myelin.Model(seed=1)
motor = model.module("motor")
eye = motor.population("on", 4, "SpikeSourcePoisson")
model.sensor("camera", eye, kind="rate", channels=2, deadline=0, delay=1)
with myelin.start(model, PARENT, ticks=TICKS, pace="lockstep") as job, job.connect() as run:
    if TICKS % STEP:
        run.step(TICKS % STEP, {"camera": [10, 10]})
    for i in range(TICKS // STEP):
        run.step(STEP, {"camera": [100, i % 50]})
        run.saved()
right = ok(show("digest", PARENT, "--to", TICKS))
cluster = Cluster("abcdef")
cluster.up()
where = (*ON_CLUSTER, "--nodes", 6)
command = spawn("fork", PARENT, "--at", TICKS, "--ticks", TICKS + 6000, "--out", "r", *where, out="run.out")
now = until("r", TICKS + 1500)
(reserve,) = [n["name"] for n in now["nodes"] if "motor" in n.get("reserve_of", [])] or [None]
pair = [name for name in holders(now, "motor") if name != reserve]
say("holders", pair, "reserve", reserve, "members", members(now))
assert len(set(pair) & set(members(now))) <= 1, "they are two members"
cluster.destroy(*pair)
time.sleep(2)
cluster.up(*pair)
ended = wait(command, 25)
say("the command:", ended, last("run.out"))
starts = [
    line for name in "abcdef" for line in text(name + ".log").splitlines() if "recomputing the record" in line
]
say(len(starts), "jobs were begun:", starts[-2:])
got = show("digest", "r", "--to", TICKS, t=8)
verdict(
    ended is None and "the command does not end: " + last("run.out"),
    got[1] != right and "digest: " + short(got),
)
