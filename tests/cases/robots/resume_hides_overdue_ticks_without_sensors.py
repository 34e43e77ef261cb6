"""In a model without sensors, ticks that were seconds overdue at a stop are listed as punctual, or as only a
little late, after the resume.

Right: they are overruns by as much as they were then. With HOW=shorter the model has a sensor, but is resumed
to an earlier end. CONTROL=1 gives it a sensor, which nobody feeds.
"""

import csv
import io
import os

import myelin
from rigs.case import CONTROL, conclude, need
from rigs.robots import Cluster, command, spawn, status, until

SHORTER = os.environ.get("HOW") == "shorter" and not CONTROL


def case():
    model = myelin.Model()
    cells = model.module("m").population("cells", 20, "IF_curr_exp")
    if CONTROL or SHORTER:
        model.sensor("touch", cells, deadline=50, delay=200)
    model.module("big", step=0.01).population("cells", 3000, "HH_cond_exp")
    job = Cluster().run(model, "run", 4000)
    tick = until(lambda: (now := status("run")["tick"]) > 3000 and now, "the clock passes 3 s")
    need(command("stop", "run").returncode == 0, "stop")
    job.wait(30)
    saved = status("run")["saved_ticks"]
    need(tick - saved > 1500, "the brain is not late")
    need(spawn("resume", "run", "--ticks", saved + 400 if SHORTER else 3300).wait(100) == 0, "resume")
    late = {}
    for row in list(csv.reader(io.StringIO(command("export", "run", "overruns").stdout)))[1:]:
        late[int(row[0])] = max(late.get(int(row[0]), 0), float(row[2]))
    shown = late.get(saved + 100, 0)
    return (
        shown < 1000,
        f"tick {saved + 100} was over {tick - saved - 100} ms overdue at the stop, and is listed as "
        f"{shown} ms late",
    )


conclude(case)
