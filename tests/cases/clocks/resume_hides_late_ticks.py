"""Ticks that finished seconds late are no overruns once the run has been stopped and resumed.

What happens: a brain with a sensor is too large for its nodes, so it falls seconds behind. It is stopped, and
resumed to the same end. The ticks whose time had come but which were not saved at the stop, thousands of
them, are finished later still. `export overruns` lacks them, and `report` and `status` do not count them.
With OUTAGE=1 the brain is tiny, its two holders are paused for 3 s and then the power is cut: the surviving
command resumes by itself and ends with status 0, and `report` shows none of those 3 s. What is right:
"A late tick is still computed, and is listed by
`export overruns`" (promises.md), "and that outlives a crash" (tests/faults/promises.md). A tick whose sample
was taken by the old clock cannot be on time by the new one.

CONTROL=1: no stop and no power cut.
"""

import os
import time
from pathlib import Path

from rigs.case import CONTROL, PROGRAM, hit, need, verdict
from rigs.clocks import Cluster, model, ranges

OUTAGE = bool(os.environ.get("OUTAGE"))
END = 9000 if OUTAGE else 5000
c = Cluster(6 if OUTAGE else 3)
model(deadline=100, delay=200, pins=(["n4", "n5"] if OUTAGE else None,))
if not OUTAGE:
    with open("m.toml", "a") as file:
        file.write(
            '[[module]]\nname = "big"\nstep = 0.01\n[[module.population]]\nname = "c"\n'
            'size = 4000\ncell = "HH_cond_exp"\n'
            '[[projection]]\nfrom = "big.c[0:4]"\nto = "m.c"\nconnect = "one_to_one"\n'
            "weight = 0.1\ndelay = 5\n"
        )
cmd = c.begin(ticks=END)
robot = c.robot(every=10, end=END, do="values samples", patience=3, start=0)
# When tick 0 began by the first clock, at the latest.
st = need(c.until(lambda st: (st["tick"] or 0) > (1500 if OUTAGE else 3500)), "no clock")
origin = time.monotonic() - st["tick"] / 1000
if OUTAGE:
    hit(len({"n4", "n5"} & set(c.role("input_log"))) < 2, "both holders are members")
    c.pause("n4", "n5")
    time.sleep(3)
    cut_at = time.monotonic()
    if CONTROL:
        c.wake("n4", "n5")
    else:
        c.down(*c.names)
        c.up()
else:
    hit(st["tick"] - st["saved_ticks"] > 1500, f"the brain is not late: {st}")
    cut_at = time.monotonic()
    if not CONTROL:
        need(c.my("stop", "R")[0] == 0, "stop")
        cmd.wait(30)
        cmd = c.start(PROGRAM, "resume", "R", out="cmd.log")
need(cmd.wait(400) == 0, Path("cmd.log").read_text()[-500:])
got = robot()
report = c.report()
listed = {int(row["tick"]) for row in c.table("overruns")}
came = {tick: at for tick, _, at in got["values"]}
# Ticks that were over 0.5 s overdue when the first clock ended, and that the robot had not got by then.
overdue = [t for t in range(END) if origin + (t + 1) / 1000 + 0.5 < cut_at < came.get(t, 1e18)]
need(came, "the robot got no value")
hit(OUTAGE or min(came.values()) < cut_at, "the robot began after the first clock had ended")
hit(len(overdue) > 500, f"only {len(overdue)} ticks were overdue")
hidden = [t for t in overdue if t not in listed]
summary = (
    f"report: {report['ticks']} ticks, overrun_ticks {report['overrun_ticks']}, inputs_late "
    f"{report['inputs_late']}, greatest lateness {report['lateness_ms']['max']:.0f} ms"
)
verdict(
    f"{len(hidden)} ticks ({ranges(hidden)}) were finished 0.5 to over "
    f"{cut_at - origin - hidden[0] / 1000:.1f} s after they were due, and `export overruns` has "
    f"none of them; {summary}"
    if len(hidden) > 100
    else "",
    held=f"held: {len(overdue) - len(hidden)} of {len(overdue)} overdue ticks are listed; {summary}",
)
