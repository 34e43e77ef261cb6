"""After `resume` has recomputed the module that steers an unpaced rover, the run stands still without a word.

An unpaced run with `--rover` crashes, and the last segment of the module log is cut short on both holders of
the actuator's module. `resume` recomputes that module, as recomputing.md promises, and `digest` can read all
of it. But the rover, which reads the actuator's past values to drive its way again, stays at the first tick
that was missing. The run uses up the logged samples, and then waits "for sensor range". Nothing fails or
times out. Ctrl-C and a second `resume` get it going.

Right: "the run goes on".

It depends on timing, so this tries up to twenty times, four at once. CONTROL=1 cuts only one holder's log.
"""

import glob
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rigs.case import CONTROL, confirm, need
from rigs.commands import crash, wait
from rigs.keeping import call, saved, start, status, until, write_model
from rigs.limits import family


def cut_power(run):
    command = start(
        "run", "m.toml", "--out", run, "--ticks", 1_000_000, "--rover", "--pace", "off", "--threads", 1
    )
    need(until(lambda: saved(run) > 5000, 60), "the run does not get going")
    crash(family(command.pid))


def fault_in(run):
    cut_power(run)
    for node in ["node1"] if CONTROL else ["node1", "node2"]:
        segment = max(glob.glob(f"{run}/nodes/{node}/*/module-log/[0-9]*"))
        os.truncate(segment, os.path.getsize(segment) // 3)
    mark = saved(run)
    need(mark > 0, "the crashed run has no saved mark")
    end, moved = mark + 500, time.time()
    command = start("resume", run, "--ticks", end, out=run + ".out")
    while wait(command, 15) is None:
        if (now := saved(run)) > mark:
            mark, moved = now, time.time()
        if time.time() > moved + 45:
            recomputed = "recomputed module" in Path(run + ".out").read_text()
            return (
                f"recomputed: {recomputed}; {run} has stood at {mark} of {end} ticks for 45 s, waiting "
                f"{status(run).get('waiting')}, while {call('digest', run, limit=10)}"
            )
    if command.returncode != 0:
        return f"resume gave {command.returncode}: {Path(run + '.out').read_text().splitlines()[-1]}"
    return None


def test():
    write_model([["node0", "node1"], ["node1", "node2"]])
    for first in range(0, 20, 4):
        with ThreadPoolExecutor(4) as pool:
            faults = [
                fault for fault in pool.map(fault_in, [f"run{first + index}" for index in range(4)]) if fault
            ]
        if faults:
            return False, f"{len(faults)} of {first + 4} tries: {faults[0]}"
    return True, "each resume reached its end"


confirm(test)
