"""`reclaim --undo --yes` of a halted run exits 0 on every node, but leaves the undone history in the module
logs. The run can then be neither read nor resumed.

A mistaken `stop` gives ticks up. The run is resumed, and halted by a power cut, or the operator notices the
mistake and types `cluster down`. He undoes the stop on all nodes, as commands.md says.

Right: the first 5,000 ticks are back as they were. The control types `stop` before the nodes go down.
"""

import glob

from rigs.case import CONTROL, say, verdict
from rigs.commands import my, ok, poll, short, show
from rigs.undo import advised_number, cluster, difference, go_on, power_cut, stop_by_mistake

first = stop_by_mistake()
command = go_on(2.0, 7000)
if CONTROL:
    ok(my("stop", "r"))
    poll(lambda: my("verify", "r")[0] == 0, 20)
power_cut(command)
ok(show("reclaim", "r", "--data", *glob.glob("data/*"), "--undo", advised_number(), "--yes"))
cluster.up()
poll(lambda: my("verify", "r")[0] == 0, 15)
show("verify", "r")
say("after the undo:", difference(first, 5000))
show("stop", "r")
resumed = show("resume", "r", "--ticks", 8000)
if resumed[0] != 0:
    resumed = show("resume", "r", "--ticks", 8000)
verdict(difference(first, 5000), resumed[0] != 0 and f"resume gives {short(resumed, 200)}")
