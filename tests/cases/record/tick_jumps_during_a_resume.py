"""During a resume that rebuilds the input log, a kept connection's tick() falls to 0 or to a long-saved tick,
or leaps seconds ahead.

What happens: a paced run is stopped, a member is drained, and the run is resumed. For some milliseconds
tick() is thousands of ticks under the saved mark, or is the old clock's, as if the run had never stopped.
What is right: tick() "gives the tick that the run's clock is in now" (python.md): here the saved mark, or a
little after it.

CONTROL=1: no drain, so the log is not rebuilt.
"""

import os
import threading
import time

import myelin
from rigs.case import PROGRAM, need, verdict
from rigs.network import Net
from rigs.network_run import begin, model

c = Net(5)
model()
cmd = begin(c, "--nodes", 4)
runs = [myelin.connect("R") for _ in range(4)]
wrong, floor, since, done = [], 0, None, False


def robot():
    while not done:
        for run in runs:
            low, began = floor, since
            tick = run.tick()
            if tick < low or (began and tick > low + 1000 + 1000 * (time.time() - began)):
                wrong.append((tick, low))
        time.sleep(0.0005)


t = threading.Thread(target=robot, daemon=True)
t.start()
end = time.time() + 130
for i in range(1, 6 if os.environ.get("CONTROL") else 25):
    since = None
    time.sleep(1)
    n = c.role(c.status(), "input_log")[i % 3]
    need(c.my("stop", "R")[0] == 0, "stop")
    cmd.wait(30)
    floor = min(run.saved() for run in runs)
    os.environ.get("CONTROL") or need(c.my("cluster", "drain", "cluster.toml", n)[0] == 0, "drain")
    since = time.time()
    cmd = c.start(PROGRAM, "resume", "R", out="cmd.log")
    need(c.saved_past(floor + 200, 30), "resume")
    c.my("cluster", "drain", "cluster.toml", n, "--undo")
    if wrong or time.time() > end:
        break
done = True
t.join(10)
for run in runs:
    run.close(flush=False)
verdict(
    f"in resume {i}, {len(wrong)} calls of tick() gave {sorted({w[0] for w in wrong})[:4]}, after "
    f"saved() of the same connection had given {wrong[0][1]}"
    if wrong
    else "",
    held=f"held: tick() kept its place through {i} resumes",
)
