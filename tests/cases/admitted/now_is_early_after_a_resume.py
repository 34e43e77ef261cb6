"""After a resume of a paced run, `now()` gives a value tens of ms before it is due by the run's clock.

A paced run is stopped and resumed, with no fault. A robot calls `now()` and then `time_until(tick + 1)`, the
moment at which that value is due.

Right (robots.md: "holds each value back until its time"): that moment is not ahead. 10 ms are allowed.
CONTROL=1 watches the run's first start.
"""

import time

import myelin
from rigs.admitted import Cluster, model, saved
from rigs.case import CONTROL, say, verdict

model()
c = Cluster(3)
c.up()
worst = []


def watch(job):
    with job.connect() as run:
        wheels, most, end = run.actuator("wheels"), (0, None), None
        while not end or time.time() < end:
            tick, _ = wheels.now(timeout=30)
            most = max(most, (run.time_until(tick + 1) or -1, tick), key=lambda x: x[0])
            end = end or time.time() + 1
            time.sleep(0.001)
    job.stop()
    say(f"tick {most[1]} was given {most[0] * 1000:.1f} ms early; stopped at {saved()}")
    return most


first = watch(myelin.start("m.toml", "r", 10**6, cluster="cluster.toml"))
worst = [first] if CONTROL else [watch(myelin.start_resume("r")) for _ in range(4)]
early = [f"tick {tick} by {ahead * 1000:.0f} ms" for ahead, tick in worst if ahead > 0.01]
verdict(early and f"now() was early after {len(early)} of {len(worst)} starts: " + ", ".join(early))
