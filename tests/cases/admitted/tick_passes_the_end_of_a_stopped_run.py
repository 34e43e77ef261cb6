"""After `stop` has returned, `tick()` of a paced run gives a tick past the run's end, and then goes back.

Right: once `stop` has returned, `tick()` does not go back. CONTROL=1 waits a second after each stop.
"""

import random
import time

import myelin
from rigs.admitted import Cluster, model
from rigs.case import CONTROL, say, verdict

model()
c = Cluster(3)
c.up()
seen = []
for i in range(30):
    job = myelin.start("m.toml", f"r{i}", 10**6, cluster="cluster.toml")
    run = job.connect()
    run.wait_until_running(60)
    time.sleep(0.3 + random.random() / 10)
    before = run.tick()
    myelin.stop(f"r{i}")
    if CONTROL:
        time.sleep(1)
    first = run.tick()
    time.sleep(1)
    later = run.tick()
    say("tick() before the stop:", before, "after it:", first, "then:", later, "saved:", run.saved())
    if first > later:
        seen.append(f"{first} and then {later}")
    run.close()
    if len(seen) == 2:
        break
verdict(seen and f"after {len(seen)} of {i + 1} stops had returned, tick() gave " + ", ".join(seen))
