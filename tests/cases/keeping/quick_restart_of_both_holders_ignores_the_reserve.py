"""Both holders of a module restart with empty disks within the time-out, and its reserve is never called.

Right (recomputing.md): the reserve has the module's recent state, so the run goes on within seconds, with or
without a command. In the control the two stay away for 2 s.
"""

import time

from rigs.case import CONTROL, need, say, verdict
from rigs.commands import ON_CLUSTER, kill, poll, spawn
from rigs.shared_cluster import Cluster, holders, members, model, status, until

cluster = Cluster("abcdef")
cluster.up()
model(mods=2, size=[26000, 100])
options = ("--ticks", 10**6, "--pace", "off", "--split", "off", *ON_CLUSTER, "--nodes", 6)
command = spawn("run", "m.toml", "--out", "r", *options, out="run.out")
now = until("r", 20000)
(reserve,) = [node["name"] for node in now["nodes"] if "m0" in node.get("reserve_of", [])]
pair = holders(now, "m0")
say("holders", pair, "reserve", reserve, "members", members(now))
need(len(pair) == 2 and len(set(pair) & set(members(now))) <= 1, "they are two members")
kill(command)
for name in pair:
    cluster.p[name].kill()
cluster.destroy(*pair)
time.sleep(2 if CONTROL else 0)
cluster.up(*pair)
at = status("r")["saved_ticks"]
went_on = poll(lambda: (status("r").get("saved_ticks") or 0) > at + 1000, 10)
verdict(not went_on and "the run is {phase}: {failure}".format(**status("r")))
