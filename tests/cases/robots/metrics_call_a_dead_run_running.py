"""After a power cut the view's /metrics go on saying that the run is running, with a clock that keeps
advancing.

All nodes and the command are killed. `myelin status` says `unknown`. A view that was open before keeps giving
`myelin_phase{phase="running"} 1`, a `myelin_tick` that grows by 1,000 a second, and the last, healthy
`myelin_lateness_seconds`. So an alert on the phase or on a tick that stands still never fires.

Right: `phase` is that of `status`: `unknown` when too few nodes answer, and the tick is then null (view.md,
reading.md).
"""

import time
import urllib.request

import myelin
from rigs.case import CONTROL, conclude, need
from rigs.robots import Cluster, free_address, spawn, status, until


def case():
    model = myelin.Model()
    model.module("spine").population("cells", 64, "IF_curr_exp", params={"i_offset": 1.5})
    cluster = Cluster()
    running = cluster.run(model, "run", 10**7)
    address = free_address()

    def metrics():
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                f"http://{address}/metrics", timeout=5
            ) as page:
                lines = page.read().decode().splitlines()
        except OSError:
            return None
        figures = dict(line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
        phase = next(
            name.split('"')[1] for name, value in figures.items() if "phase" in name and value == "1"
        )
        return phase, figures.get("myelin_tick")

    if not CONTROL:  # the control opens its view only afterwards
        spawn("view", "run", "--listen", address)
        until(lambda: (metrics() or [""])[0] == "running", "the view shows the run")
    running.kill()
    cluster.kill()
    if CONTROL:
        spawn("view", "run", "--listen", address)
    time.sleep(5)
    first = until(metrics, "the view answers")
    told = status("run")["phase"]
    need(told != "running", "status calls it running too")
    time.sleep(5 if CONTROL else 60)  # a client gives up after a minute
    last = metrics()
    return (
        last[0] == "running",
        f"with every node dead, status says {told}; /metrics gave phase and tick {first}, and later {last}",
    )


conclude(case)
