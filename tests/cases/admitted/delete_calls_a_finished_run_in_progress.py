"""`delete` refuses a finished run as "in progress", just after a node that missed its end has come back from
a cut.

One node is cut off from the middle of a run until its command has returned 0. `delete` is given as the link
returns, which is a second sooner to the desk than to the other nodes.

Right: the run is deleted. CONTROL=1 waits 8 s after the link has returned. It takes root, for network
namespaces.
"""

import threading
import time

from rigs.admitted import Wired, model, tail, until
from rigs.case import CONTROL, need, say, verdict
from rigs.commands import ON_CLUSTER, my, sh, short, spawn, wait

model(sensor=False)
c = Wired(3)
c.up()
refused = []
for i in range(6):
    run = f"r{i}"
    command = spawn("run", "m.toml", "--out", run, "--ticks", 1500, "--wait", *ON_CLUSTER, out="run.out")
    until(100, run=run)
    node = c.names[i % 3]
    peers = [n for n in c.names if n != node]

    def route(verb, hosts):
        for h in hosts:
            sh("ip", "-n", f"{c.tag}-{node}", "route", verb, "blackhole", c.ip[h])

    route("add", [*peers, "desk"])
    need(wait(command, 60) == 0, tail("run.out"))
    route("del", ["desk"])
    mend = threading.Timer(1, route, ("del", peers))
    mend.start()
    if CONTROL:
        time.sleep(8)
    delete = my("delete", run, "--yes")
    say(node, short(delete))
    mend.join()
    if "in progress" in delete[2]:
        refused.append(short(delete))
    time.sleep(3)
verdict(refused and f"{len(refused)} of 6 finished runs were refused: {refused[0]}")
