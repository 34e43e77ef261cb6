"""An overloaded paced run with the rover is stopped and resumed. Its report then gives a fraction of the time
that it took.

The samples of a late run are sealed far beyond its saved mark, and a resume computes all those ticks in the
phase `preparing`, while the command prints "building the modules". Ledger::take(Save) adds to the wall time
only in the phase `running`, and Pacer::lateness_us leaves those ticks untimed. So `wall_s`, `cpu_s` and the
closing line leave out most of the work, and thousands of ticks that were finished seconds after their
samples' time are no overruns.

Right: `wall_s` is "from the first tick to the last, without the time between a stop and a resume", and
`cpu_s` is the nodes' core-seconds in that time. The script asks only for 70% of the time in which it saw the
saved mark moving.

CONTROL=1 leaves the stop out.
"""

import os
import time

from rigs.bursts import heavy_model, report
from rigs.case import CONTROL, hit, need, verdict
from rigs.commands import ON_CLUSTER, show, spawn, wait
from rigs.shared_cluster import Cluster, last, status, until

TICKS = 5000
heavy_model(16000, start=200)
c = Cluster("abc")
c.up()


def watch(command, seconds=400, ticks=TICKS + 1):
    """The time from the first move of the saved mark that is seen to the last."""
    moves, mark = [], None
    end = time.time() + 150
    while command.poll() is None and time.time() < (moves[0] + seconds if moves else end):
        saved = status("r").get("saved_ticks") if os.path.exists("r/run.json") else None
        if saved is not None:
            moves += [time.time()] if mark is not None and saved > mark else []
            mark = saved
            if saved >= ticks:
                break
        time.sleep(0.2)
    return moves[-1] - moves[0] if moves else 0


run = spawn(
    "run",
    "m.toml",
    "--out",
    "r",
    "--ticks",
    TICKS,
    *ON_CLUSTER,
    "--rover",
    "--split",
    "off",
    "--copies",
    1,
    out="run.out",
)
seen = watch(run) if CONTROL else watch(run, 4.5, TICKS / 3)
if not CONTROL:
    need(show("stop", "r")[0] == 0 and wait(run, 30) is not None, "stop")
    hit(until("r", 1)["saved_ticks"] < TICKS / 2, "the stop came too late")
    run = spawn("resume", "r", out="run.out")
    seen += watch(run)
need(wait(run, 30) == 0, "the run did not end: " + last("run.out"))
r = report("r")
facts = (
    f"the saved mark moved for {seen:.1f} s; report has wall_s {r['wall_s']:.1f}, cpu_s {r['cpu_s']:.1f}, "
    f"{r['overrun_ticks']} overruns and {r['lateness_ms']['count']} timed ticks of {r['ticks']}; "
    f'the command ended with "{last("run.out")}"'
)
verdict(facts if r["wall_s"] < 0.7 * seen else "", held=facts)
