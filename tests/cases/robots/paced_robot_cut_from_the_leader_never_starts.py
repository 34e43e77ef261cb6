"""A paced robot whose link to the input log's leader is down waits in ticks() or wait_until_running() for the
whole run.

It reaches the other two members. It has the clock from them, its samples are accepted, and it gets actuator
values. But `for tick in run.ticks()`, the guide's loop, yields nothing: it waits until the run is over, and
then ends without an error or a warning. So the whole experiment runs with its loop open. The C++ example
waits in the same call.

Right: ticks() yields each tick, "from now to the end"; a client "turns to other nodes by itself, without a
gap"; a leader whose connection to the client is down "costs no sample" (python.md, client.md, samples.md).
An error would do.

It needs root, for a network namespace with a packet filter. The control cuts the robot from a follower
instead.
"""

import os
import subprocess

import myelin
from rigs.case import CONTROL, conclude, need
from rigs.robots import Cluster, status

ROBOT_GROUP = 15015


def case():
    model = myelin.Model()
    cells = model.module("spine").population("cells", 64, "IF_curr_exp", params={"i_offset": 1.5})
    model.sensor("touch", cells, channels=2, gain=2, deadline=100, delay=200)
    model.actuator("muscles", cells, channels=2, tau=30)
    cluster = Cluster()
    results = []
    for attempt in range(6):  # on a busy machine the leader may change by itself
        out = f"run{attempt}"
        running = cluster.run(model, out, 8000)
        nodes = status(out)["nodes"]
        cut = next((node["name"] for node in nodes if ("input_leader" in node["roles"]) != CONTROL), "n0")
        host = cluster.addresses[cut].split(":")[0]
        rules = (
            f"chain out "
            f"{{ type filter hook output priority 0; meta skgid {ROBOT_GROUP} ip daddr {host} drop; }}"
        )
        subprocess.run(
            ["nft", "-f", "-"],
            input=f"flush ruleset\ntable ip robots {{\n{rules}\n}}\n",
            text=True,
            check=True,
        )
        os.setegid(ROBOT_GROUP)
        with myelin.connect(out) as run:
            receipt = run.send("touch", run.tick(), [1, 0]).result(5)
            began = run.actuator("muscles").now(5)[0]
            try:
                count = sum(1 for tick in run.ticks() if run.send("touch", tick, [1, 0]))
            except myelin.RunError as error:
                return False, f"ticks() raised {error!r}"
        os.setegid(os.getgid())
        need(running.wait(30) == 0, "the run failed")
        results.append(count)
        if count == 0 and began < 6000:
            return True, (
                f"cut from the leader {cut}: a sample was {receipt} and now() gave tick {began}, "
                "but ticks() then yielded none up to tick 8000, and ended without an error"
            )
        if CONTROL:
            break
    return False, f"ticks() yielded {results} ticks"


conclude(case)
