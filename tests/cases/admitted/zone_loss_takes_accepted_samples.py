"""With two zones, the loss of the one with two members takes samples that were told `accepted`, and the last
save.

n0 and n1 are in zone a, and n2 in zone b. `verify` passes. n2 stalls for 100 ms, the power fails, and zone a
is lost with its disks. Its nodes return empty, and the run is stopped and resumed.

Right (promises.md: a zone's data may be lost, and "nothing that a client was given is ever taken back"): the
log has every accepted sample, and the saved mark has not moved back. zones.md states the loss as a limit.
CONTROL=1 gives each node a zone, and loses n0's.
"""

import random
import re
import shutil
import time
from pathlib import Path

from rigs.admitted import STOP, Cluster, connect, model, until, verified
from rigs.case import CONTROL, say, verdict
from rigs.commands import ON_CLUSTER, kill, my, ok, short, spawn

model(channels=2)
c = Cluster(3)
zones = dict(zip(c.names, "abc" if CONTROL else "aab"))
lost = [n for n in c.names if zones[n] == "a"]
seen = []
text = re.sub(
    r'name = "(n\d)"\n', lambda m: f'{m[0]}zone = "{zones[m[1]]}"\n', Path("cluster.toml").read_text()
)
Path("cluster.toml").write_text(text)
for _attempt in range(2):
    for old in ("r", "data"):
        shutil.rmtree(old, ignore_errors=True)
    c.up()
    command = spawn("run", "m.toml", "--out", "r", "--ticks", 10**6, "--link-delay", 3, *ON_CLUSTER)
    run = connect()
    run.wait_until_running(60)
    until(500)
    ok(verified())
    sent, read = {}, [0]
    stream = run.spikes()

    def feed(seconds):
        end = time.time() + seconds
        while time.time() < end:
            tick = run.tick() + 2
            if tick not in sent:
                sent[tick] = run.send("range", tick, [1.0, 1.0])
            while batch := stream.poll():
                read.append(batch.stop)
            time.sleep(0.0005)

    feed(1 + random.random() / 10)
    c.tell(STOP, "n2")
    feed(0.1)
    kill(command)
    c.down(*lost)
    accepted = {tick for tick, receipt in sent.items() if receipt.done() and receipt.result() == "accepted"}
    run.close(flush=False)
    c.down()
    for n in lost:
        c.empty(n)
    c.up()
    stop = my("stop", "r")
    say("stop:", short(stop))
    ok(stop)
    mark = int(re.search(r"saved tick (\d+)", stop[2])[1])
    ok(my("resume", "r", "--ticks", max(sent) + 300))
    logged = {
        int(row.split(",")[1]) for row in ok(my("export", "r", "inputs")).splitlines() if ",accepted," in row
    }
    said = (
        f"{len(accepted - logged)} of {len(accepted)} accepted samples are gone; {read[-1]} "
        f"ticks were read, and stop kept {mark}"
    )
    say(said)
    if accepted - logged or mark < read[-1]:
        seen.append(said)
    c.down()
verdict(*seen)
