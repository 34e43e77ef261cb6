"""Both holders of a module that takes 20 MB of frames a second are killed. `status` has listed its reserve,
but the command recomputes the module from tick 0.

Right (recomputing.md): with a reserve the run goes on within seconds, at any age. In the control the camera
sends one frame a second.
Cause: Shipper::answer sends a reserve nothing once the tail, which holds the samples, outgrows the
trickle.
"""

from rigs.cameras import saved, start_filming
from rigs.case import CONTROL, need, verdict
from rigs.commands import poll
from rigs.limits import Cluster, kill, my, text

cluster = Cluster("abcdef").up()
start_filming(1000 if CONTROL else 20, nodes="ef")
need(poll(lambda: saved() > 9000, 60), "the run does not save")
need("has its reserve on" in my("export", "r", "events").out, "the module has no reserve")
for node in "ef":
    kill(cluster.p[node])
before = saved()


def recomputing():
    return [line for line in text("r.log").splitlines() if "recomputes ticks" in line]


need(poll(lambda: recomputing() or saved() > before + 1000, 90), "the run does not go on")
verdict(*recomputing())
