"""A run takes a node that its cluster file leaves out.

A user leaves d out, as `run` advises for a node with too little memory. When c then fails, the leader
recruits d all the same. Nobody asks a recruit whether it has room, so the kernel may kill it.

Right: d gets nothing of the run. CONTROL=1 leaves c alone.
"""

from pathlib import Path

from rigs.case import CONTROL, verdict
from rigs.commands import poll, spawn, text
from rigs.shared_cluster import Cluster, model, until

c = Cluster("abcd")
c.up()
four = text("cluster.toml")
Path("three.toml").write_text(four[: four.rindex("[[node]]")])
spawn("run", model(), "--out", "r", "--ticks", 600000, "--cluster", "three.toml", out="r.out")
until("r", 500)
if not CONTROL:
    c.down("c")
verdict(poll(lambda: "taking part in run" in text("d.log"), 15) and "d has joined the run")
