"""A `run` whose machine reaches one member says that nothing is saved, while it sees the saved mark rise.

What happens: the command's machine is cut from the leader and from one follower. The run is sound and goes on
saving, as the command's own progress lines show. It says that nothing is saved until those two answer, and
names `resume --without` for both of these healthy disks.

What is right: "No command says that nothing is saved while the run saves" (every-change.md). See 17.6.

CONTROL=1 cuts the machine from the leader alone. It needs root, for network namespaces.
"""

import time
from pathlib import Path

from rigs.case import CONTROL, hit, need, verdict
from rigs.clocks import Cluster, model

c = Cluster(3, cuts=True)
model(sensor=False)  # with one, a busy machine changes leaders often
c.begin("--stay")
need(c.saved_past(1000), "the run saves")
leader = hit(c.role("input_leader"), "an election is under way")
follower = [n for n in c.names if n not in leader][:1]


def elections():
    return sum(Path(name + ".log").read_text().count(" leads from ") for name in c.names)


before = elections()
c.cut(["cli"], leader + ([] if CONTROL else follower))
marks = []
for _ in range(10):
    time.sleep(1)
    marks.append(c.status(h="bot")["saved_ticks"])
said = [line for line in Path("cmd.log").read_text().splitlines() if "--without" in line]
hit(elections() == before, "the leader has changed")
need(marks[0] < marks[-1], "the run saves")
text = f"the saved mark went from {marks[0]} to {marks[-1]}, and the command said {said[:1]}"
verdict(text if said else "", held="held: " + text)
