"""With the leader and one more member dead, `stop` says that "the run is going on", and leaves it.

What happens: a run has lost its command. Two of its three nodes are killed, the input log's leader last. The
survivor goes on naming the dead leader, which is enough for `is_led_from_afar`.
- A local run: `stop` fails with "the run is going on, but the leader of its input log does not answer this
  machine and has not handed over: try again, or from another machine", however often it is typed. Before, it
  ended the last node and stopped the run on the disks.
- ON=cluster: the same false words replace those that name the missing nodes and `--without`.

What is right: a local run is stopped, and on a cluster the refusal names the nodes that it needs.

CONTROL=1: the leader is killed first, and the other after the take-over, so that the survivor has led.
"""

import os
import time

from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, crash, kill, poll, short, show, spawn
from rigs.shared_cluster import Cluster, model, status, until


def nodes(role):
    return [node for node in status("r")["nodes"] if role in node["roles"] and node["pid"]]


local = os.environ.get("ON") != "cluster"
if not local:
    Cluster("abc").up()
model(mods=2, sensor=True)
where = ("--nodes", 3, "--stay") if local else ON_CLUSTER
command = spawn("run", "m.toml", "--out", "r", "--ticks", 600000, *where, out="run.out")
until("r", 1000)
kill(command)
until("r", 3000)
leader = need(poll(lambda: nodes("input_leader"), 20), "a leader")[0]
if CONTROL:
    crash([leader["pid"]])
    leader = need(poll(lambda: nodes("input_leader"), 20), "a take-over")[0]
others = poll(lambda: [node["pid"] for node in nodes("input_log") if node["name"] != leader["name"]], 20)
crash(need(others, "another member")[:1])
if not CONTROL:
    crash([leader["pid"]])
time.sleep(20)
first, second = show("stop", "r"), show("stop", "r")
verdict(
    "is going on" in second[2] and f"with two of three members dead, a second stop gives {short(second)}",
    local and second[0] != 0 and "the local run is not stopped",
)
