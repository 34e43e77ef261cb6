"""After a minute's stall of the nodes, a client is told that each of them "does not have this run".

What happens: all nodes stall for 65 s, with their connections open. A stream then raises RunError, as it may,
but the message says of each node that it does not have this run, as if the data were gone. They have it, and
the run goes on when they wake. What is right: the message says that they are silent.

CONTROL=1: the nodes are killed instead.
"""

import time

import myelin
from rigs.case import CONTROL, need, verdict
from rigs.clocks import Cluster, model

c = Cluster(3)
model(sensor=False)
c.begin()
run = myelin.connect("R")
stream = run.spikes()
next(stream)
said = ""
(c.down if CONTROL else c.pause)(*c.names)
end = time.time() + 100
try:
    while time.time() < end:
        stream.poll(1)
except myelin.RunError as error:
    said = " ".join(str(error).split("\n")[1:])
(c.up if CONTROL else c.wake)(*c.names)
st = need(c.saved_past(5000), "the run did not go on")
run.close(flush=False)
verdict(
    f"the client was told {said!r}, and the same nodes then saved on to tick {st['saved_ticks']}"
    if "not have this run" in said
    else "",
    held=f"held: {said!r}",
)
