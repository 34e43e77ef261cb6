"""Two retired members wake up, and their old leader makes the present holders of a stored run throw all its
later ticks away. No command is typed.

The spares x and y are drained from a live run and switched off for maintenance. The run is stopped. Two of
its members then hang, as a suspended or cut-off rack does, and are taken out of the cluster file. The run is
resumed without them, and stopped again. x and y come back, and drains make them the only holders of some
modules. `verify` passes. Then the two members wake, elect a leader of the old generation, and invite x and y.
Those take the completed founding for one that died halfway, go back to the old generation, and set aside
every tick that was saved since. Switching the two members off brings nothing back.

Right: x and y ignore that leader, as the other nodes do. In the control the two members never wake.
"""

import shutil
import signal
import time

from rigs.case import CONTROL, hit, need, say, verdict
from rigs.commands import ON_CLUSTER, my, poll, show, spawn, text, wait
from rigs.shared_cluster import Cluster, holders, members, model, status, until
from rigs.views import difference, given_up, must_read, read

ALL = "abcdeijxy"
cluster = Cluster(ALL)
cluster.up()
shutil.copy("cluster.toml", "own.toml")  # the copy that x and y start with
# A hash decides where a drain puts each module, and one in ten goes to x and y.
model(mods=48, sensor=True, pins=dict.fromkeys(range(48), "ij"), rate=1600.0)
command = spawn(
    "run", "m.toml", "--out", "r", "--ticks", 900000, "--rover", "--stay", *ON_CLUSTER, out="run.log"
)
until("r", 300)
for n in "xy":
    need(show("cluster", "drain", "cluster.toml", n)[0] == 0, "the drain")
    cluster.down(n, how=signal.SIGTERM)
seats = members(until("r", 1))
need(show("stop", "r")[0] == 0, "stop")
wait(command, 20)
first_end = status("r")["saved_ticks"]
away = seats[:2]
for n in away:
    cluster.p[n].send_signal(signal.SIGSTOP)
cluster.retire(*away, *"xy")
time.sleep(3)
command = spawn("resume", "r", out="resume.log")
until("r", first_end + 5000)
need(show("stop", "r")[0] == 0, "the second stop")
wait(command, 20)
END = status("r")["saved_ticks"]
before = must_read("r", END)
state = status("r")
pair = holders(state, "m0")
say("away", away, "members", members(state), "holders", pair)
hit(not set(pair) & set(members(state)), "a holder has a seat")
need(
    my("run", model("next.toml", mods=2), "--out", "next", "--ticks", 100, *ON_CLUSTER)[0] == 0,
    "the next run",
)
cluster.write([n for n in ALL if n not in away])
for n in "xy":
    cluster.p[n] = spawn("node", "--cluster", "own.toml", "--name", n, "--data", "data/" + n, out=n + ".log")
time.sleep(1)
need(my("cluster", "up", "cluster.toml")[0] == 0, "cluster up")
time.sleep(5)
for n in pair:
    need(show("cluster", "drain", "cluster.toml", n, t=60)[0] == 0, "the drain")
    cluster.down(n, how=signal.SIGTERM)
    cluster.retire(n)
need(poll(lambda: show("verify", "r")[0] == 0, 30, 2), "verify")
need(not difference(before, read("r", END)), "the record is not whole before the trigger")
for n in away:
    cluster.p[n].send_signal(signal.SIGKILL if CONTROL else signal.SIGCONT)
time.sleep(10)
cluster.down(*away)
time.sleep(8)
show("cluster", "runs", "cluster.toml")
lost = difference(before, read("r", END))
warning = [line.split("] ")[-1] for line in text("x.log").splitlines() if "aside" in line][-1:]
verdict(
    lost
    and f"of {END} ticks that had been read and verified: {lost}. {given_up()} chunks are renamed "
    f"to *.given-up-*, and x logged {warning}",
    held=f"the promise held; {given_up()} chunks were set aside",
)
