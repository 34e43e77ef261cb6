"""A fork's `report` counts and times late samples of its parent that are for ticks after the fork.

A robot stalls for 300 ms and catches up, so its samples for those ticks are late. A fork from a tick within
the stall inherits only the markers before `--at`, as `export inputs` and `inputs_late` show. But
`late_samples`, `late_leaving_ms` and `late_transit_ms` also count the parent's later ones, as if the fork's
own robot had sent them.

Right: `late_samples.sent_late` and `held_up` add up to at most `inputs_late`.

CONTROL=1 forks after the stall.
"""

import json
import os
import time

from rigs.case import CONTROL, confirm, hit, need
from rigs.commands import wait
from rigs.keeping import ok, start, until, write_model


def test():
    import warnings

    import myelin

    warnings.simplefilter("ignore")
    write_model()
    command = start("run", "m.toml", "--out", "parent", "--ticks", 5000, "--threads", 1)
    need(until(lambda: os.path.exists("parent/run.json"), 60, 0.02), "no run")
    with myelin.connect("parent") as run:
        run.wait_until_running()
        stall = max(run.tick(), 0) + 500
        hit(stall < 4000, "the robot came too late")
        for tick in run.ticks():
            if tick == stall:
                time.sleep(0.3)
            if tick > stall + 600:
                break
            run.send("range", tick, [tick % 7 / 7] * 32)
    need(wait(command, 60) == 0, "the parent did not finish")
    lines = []
    for at in [5000] if CONTROL else [stall + 20, stall + 75, stall + 130, stall + 200]:
        ok(
            "fork",
            "parent",
            "--at",
            at,
            "--out",
            f"fork{at}",
            "--ticks",
            5100,
            "--pace",
            "off",
            "--threads",
            1,
        )
        report = json.loads(ok("report", f"fork{at}", "--json"))
        markers = ok("export", f"fork{at}", "inputs").count(",late,")
        causes = report.get("late_samples", {})
        lines.append(
            f"the fork at {at} has {markers} late markers, inputs_late {report['inputs_late']}, and "
            f"late_samples {causes}"
        )
        if sum(causes.values()) > markers:
            return False, lines[-1]
    return True, "; ".join(lines)


confirm(test)
