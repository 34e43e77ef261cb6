"""A kept connection and an open view never learn of a resume, if the run's machines were replaced while it
was stopped.

A run on three nodes is stopped. Three new machines are added, the old ones are drained and retired as
sharing.md says, and the run is resumed. A new connection sees it running. The kept one says for good that it
has ended, with the old saved mark, and now() keeps giving the last value from before the stop. The view says
`finished`. Nothing raises.

Right: ended(), saved() and end() "ask the nodes" and are right "also after a `resume`" (python.md); the view
goes on "through the run's end and any resume" (view.md). A RunError would do.
"""

import urllib.request

import myelin
from rigs.case import CONTROL, conclude, need
from rigs.robots import Cluster, command, free_address, spawn, until


def case():
    model = myelin.Model()
    cells = model.module("spine").population("cells", 64, "IF_curr_exp", params={"i_offset": 1.5})
    model.actuator("muscles", cells, channels=2, tau=30)
    cluster = Cluster()
    running = cluster.run(model, "run", 10**7)
    address = free_address()
    spawn("view", "run", "--listen", address)
    kept = myelin.connect("run")
    until(lambda: kept.saved() > 1000, "ticks are saved")
    command("stop", "run")
    running.wait(30)
    cluster.write([*cluster.names, "n3", "n4", "n5"])
    cluster.up("n3", "n4", "n5")
    until(lambda: command("cluster", "up", cluster.file).returncode == 0, "the new nodes are up")
    for name in ["n0", "n1"] if CONTROL else ["n0", "n1", "n2"]:
        drained = command("cluster", "drain", cluster.file, name)
        need(drained.returncode == 0, drained.stderr)
        cluster.kill(name)
        cluster.write([other for other in cluster.names if other != name])
        command("cluster", "up", cluster.file)
    stopped_at = kept.saved()
    spawn("resume", "run", "--ticks", 10**7, log="run.log")

    def goes_on():
        with myelin.connect("run") as fresh:
            return (saved := fresh.saved()) > stopped_at + 10_000 and saved

    saved = until(goes_on, "the run has gone on for 10 s", 60)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    finished = 'phase="finished"} 1' in opener.open(f"http://{address}/metrics", timeout=5).read().decode()
    try:
        ended, seen = kept.ended(), kept.saved()
    except myelin.RunError as error:
        ended, seen = False, repr(error)
    return ended or finished, (
        f"the run is live with {saved} ticks saved; the kept connection says ended={ended}, saved={seen}; "
        f"the view says finished: {finished}"
    )


conclude(case)
