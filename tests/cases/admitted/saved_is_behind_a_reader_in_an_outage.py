"""In an outage `saved()` gives a mark below ticks that another connection's reader has already got.

Right (the saved mark never moves back; "they ask the nodes"): `saved()` is at least what was read before the
call, or raises. CONTROL=1 leaves the outage out.
"""

import myelin
from rigs.admitted import Cluster, connect, model, saved, until
from rigs.case import CONTROL, say, verdict
from rigs.commands import ON_CLUSTER, spawn

model()
c = Cluster(3)
c.up()
seen = []
spawn("run", "m.toml", "--out", "r", "--ticks", 10**6, *ON_CLUSTER, out="run.out")
for attempt in range(1, 13):
    until(saved() + 300)
    asker, reader = connect(), connect()
    goal = asker.saved() + 300
    read = next(batch.stop for batch in reader.spikes() if batch.stop >= goal)
    if not CONTROL:
        c.down()
    try:
        mark = asker.saved()
    except myelin.RunError:
        mark = None
    say("read up to", read, "and saved() then gave", mark)
    if mark is None:
        break
    if mark < read:
        verdict(
            f"in outage {attempt} a reader had got {read} ticks, and saved() on another connection "
            f"then gave {mark}"
        )
    asker.close(flush=False)
    reader.close(flush=False)
    if not CONTROL:
        c.up()
verdict()
