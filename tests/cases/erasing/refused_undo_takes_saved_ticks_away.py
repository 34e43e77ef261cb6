"""`reclaim --undo` without `--yes` "refuses if ticks have been saved since". Machines without a seat in a
halted run obey all the same, and set saved ticks aside.

A mistaken `stop` gives ticks up. The run is resumed, and the nodes go down. The operator types `--undo` on
every machine, and the members refuse: "Gather the run first". He starts the nodes, stops the run and gathers.

Right: all refuse, and the ticks saved since can be gathered. The control types no `--undo`.
"""

from rigs.case import CONTROL, need, verdict
from rigs.commands import my, poll, short, show
from rigs.undo import advised_number, cluster, difference, go_on, power_cut, record, stop_by_mistake

stop_by_mistake()
command = go_on(2.0, 7000)
second = record(7000)
need(all(rows[0] == 0 for rows in second.values()), "the export")
power_cut(command)
number = advised_number()
for name in "" if CONTROL else "abcdef":
    show("reclaim", "r", "--data", "data/" + name, "--undo", number)
cluster.up()
show("stop", "r")
poll(lambda: my("verify", "r")[0] == 0, 15)
show("verify", "r")
gathered = show("gather", "r", "--out", "kept")
verdict(difference(second, 7000), gathered[0] != 0 and f"gather gives {short(gathered, 200)}")
