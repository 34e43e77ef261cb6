"""`export inputs --follow` that is started just as a stopped run is resumed prints a list with a gap, and
exits with 0 while the run goes on.

What happens: a run is stopped with an accepted intervention for a later tick. A follower starts at the moment
of the resume. It prints the inputs up to the stop, then that later intervention, and ends with status 0. It
lacks all the accepted samples between the two, and all that follow. What is right: it ends at the stop,
without the later intervention, or it follows the resumed run to its end (reading.md).

CONTROL=1: the followers start once the run is going again.
"""

import os
import time
import warnings
from pathlib import Path

import myelin
from rigs.case import PROGRAM, need, verdict
from rigs.network import Net
from rigs.network_run import begin, model

warnings.simplefilter("ignore")
c = Net(3)
model()
cmd = begin(c)
run = myelin.connect("R")
end = time.time() + 120
count = 0
followers = []
for i in range(3 if os.environ.get("CONTROL") else 30):
    need(run.wait_until_running(30), "the run is not going")
    first = run.tick()
    receipts = [run.send("touch", first + k, [k]) for k in range(300, 1200, 20)]
    need(c.saved_past(first + 2500), "nothing is saved")
    need(run.set("m.c", run.tick() + 2200, i_offset=5.0).result(20) == "accepted", "intervention")
    ended_early = {f for f, p in followers if p.poll() is not None}
    need(c.my("stop", "R")[0] == 0, "stop")
    cmd.wait(30)
    final = c.my("export", "R", "inputs")[1].splitlines()[1:]

    def tick(row):
        return int(row.split(",")[1])

    for f, p in followers:
        rc = p.wait(60)
        rows = Path(f).read_text().splitlines()[1:]
        count += 1
        last = max(map(tick, rows), default=0)
        if rc == 0 and (lacks := [r for r in final if tick(r) < last and r not in rows]):
            run.close(flush=False)
            verdict(
                f"at resume {i}, a follower ended with status "
                f"0{' while the run went on' * (f in ended_early)}; it printed an input for tick "
                f"{last}, but none of the {len(lacks)} for ticks {tick(lacks[0])} to "
                f"{tick(lacks[-1])}"
            )
    if time.time() > end:
        break
    cmd = c.start(PROGRAM, "resume", "R", out="cmd.log")
    followers = []
    if os.environ.get("CONTROL"):
        c.until(lambda st: st["phase"] == "running")
    for k in range(25):
        followers.append(
            (
                f"f{i}-{k}",
                c.start(PROGRAM, "export", "R", "inputs", "--follow", out=f"f{i}-{k}", err="errors"),
            )
        )
        time.sleep(0.01)
    need(c.until(lambda st: st["phase"] == "running"), "resume")
run.close(flush=False)
verdict("", held=f"held: none of {count} followers had a gap")
