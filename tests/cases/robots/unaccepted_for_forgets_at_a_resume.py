"""After a local run is resumed, unaccepted_for() says that the newest offer was accepted, though it never
was.

A robot offers a value only when it changes: [1, 1], and, while the run is stopped, [0, 0]. That offer is
dropped, and unaccepted_for() rightly grows. The run is resumed. unaccepted_for() is now 0 for good, the input
log never gets [0, 0], and the brain goes on with [1, 1]. On a cluster (the control) it keeps growing.

Right: it is "the seconds that this sensor's offers have gone without one being accepted. It is 0 once the
newest is" (robots.md). It is the one guard that the guide gives a robot. Sending the offer after the resume
would be right too.
"""

import time
import warnings

import myelin
from rigs.case import CONTROL, conclude
from rigs.robots import Cluster, until


def case():
    warnings.simplefilter("ignore")
    model = myelin.Model()
    cells = model.module("spine").population("cells", 64, "IF_curr_exp")
    model.sensor("touch", cells, channels=2, gain=2, deadline=100, delay=120)
    where = {"cluster": Cluster().file} if CONTROL else {"threads": 1}
    job = myelin.start(model, "run", 10**6, **where)
    try:
        run = job.connect()
        run.wait_until_running()
        run.offer("touch", [1, 1])
        until(lambda: run.unaccepted_for("touch") == 0, "the first offer is accepted")
        job.stop()
        until(run.ended, "the run has ended")
        run.offer("touch", [0, 0])
        time.sleep(0.5)
        before = run.unaccepted_for("touch")
        job = myelin.start_resume("run", 10**6)
        run.wait_until_running()
        time.sleep(2)
        after = run.unaccepted_for("touch")
        logged = [s.values.tolist() for s in run.inputs() if s.status == "accepted"]
    finally:
        job.stop()
    return after == 0 and [0, 0] not in logged, (
        f"unaccepted_for was {before:.2f} s before the resume and {after:.2f} s after it; accepted: {logged}"
    )


conclude(case)
