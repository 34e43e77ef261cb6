"""After a power cut and a resume, a kept connection's sample, sent seconds early, is refused as late.

The script keeps its connection. All nodes die, start again 8 s later, and the run is resumed. The script then
sends a sample for 3,000 ticks after the tick at which `status` says the run is. It gets `late`, with a
marker, and never acts; sending it again in time changes nothing. A lesion (run.silence) is lost in the same
way.

Right: it is accepted, since the members had it long before the deadline. CONTROL=1 first waits until the
connection has heard of the resume.
"""

import os
import time

import myelin
from rigs.case import CONTROL, conclude
from rigs.robots import Cluster, spawn, status, until


def case():
    model = myelin.Model()
    cells = model.module("m").population("cells", 20, "IF_curr_exp")
    model.sensor("s", cells, deadline=100, delay=200)
    cluster = Cluster()
    job = cluster.run(model, "run", 200000)
    run = myelin.connect("run")
    run.send("s", run.tick() + 100, [1.0]).result()
    seen = []
    for _ in range(4):
        job.kill() if hasattr(job, "kill") else job._process.kill()
        cluster.kill()
        time.sleep(8)
        cluster.up()
        if os.environ.get("HOW") == "python":
            job = myelin.start_resume("run")
            run.wait_until_running()
        else:
            job = spawn("resume", "run", log="run.log")
        tick = until(lambda: (now := status("run"))["phase"] == "running" and now["tick"], "it runs again")
        if CONTROL:
            until(lambda: run.tick() < tick + 3000, "the connection has heard")
        sample = run.send("s", tick + 3000, [2.0])
        own = run.tick()
        time.sleep(1.5)
        again = run.send("s", tick + 3000, [2.0])
        seen.append(
            f"the run was at {tick} and the connection at {own}: tick {tick + 3000} is "
            f"{sample.result(30)}, and sent again {again.result(30)}"
        )
        if sample.result() != "accepted":
            return True, seen[-1]
    return False, "; ".join(seen)


conclude(case)
