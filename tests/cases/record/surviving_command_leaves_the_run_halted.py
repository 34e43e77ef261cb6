"""After a power cut, a `run` command that survived never resumes its run if a node that joined the run later
leads the input log.

What happens: a run takes three nodes of a shared cluster. One fails and the run takes an idle node in its
place, as documented. Later all nodes stop and come back. If the node that joined wins the election, the run
stays halted for good. The command prints "saved N of M ticks" without end, and `myelin resume` is refused
because that command still looks after the run. What is right: "If the `run` command itself survived, it does
this for you" (failures.md).

CONTROL=1: no node fails beforehand, so none joins.
"""

import os
import time
from pathlib import Path

from rigs.case import hit, need, verdict
from rigs.network import Net
from rigs.network_run import begin, model

c = Net(6)
model()
cmd = begin(c, "--nodes", 3)
control = bool(os.environ.get("CONTROL"))
first = [n["name"] for n in c.status()["nodes"]]
failed = (
    [] if control else first[: int(os.environ.get("FAILURES", 3))]
)  # one is enough; three, one after another, make sure that a newcomer leads
for n in failed:
    need(not c.verified(), "verify")
    c.down(n)
    need(
        c.until(lambda st: len(m := c.role(st, "input_log")) == 3 and n not in m, 40), "the seat did not move"
    )
if failed:
    c.up(*failed)
    time.sleep(3)
for cut in range(1, 4 if control else 13):
    need(not c.verified(), "verify")
    c.down(*c.names)
    c.up()
    st = need(
        c.until(lambda st: c.role(st, "input_leader") and st["saved_ticks"] is not None, 40), "no leader"
    )
    leader = c.role(st, "input_leader")[0]
    if not c.saved_past(st["saved_ticks"] + 500, 30):
        st = c.status()
        rc, _, err = c.my("resume", "R", t=15)
        verdict(
            f"30 s after power cut {cut} the run is {st.get('phase')} at {st.get('saved_ticks')} "
            f"with every node up; it began on {first}, and {leader} leads; "
            f"its command {'still waits' if cmd.poll() is None else 'has ended'}, saying "
            f"{Path('cmd.log').read_text().splitlines()[-1]!r}; `resume` gives {rc}: {err.strip()!r}"
        )
    if leader not in first:
        break
hit(control or leader not in first, "no newcomer won an election")
verdict("", held=f"held: the command resumed the run after each of {cut} power cuts, last under {leader}")
