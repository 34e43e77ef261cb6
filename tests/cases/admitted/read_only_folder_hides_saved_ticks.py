"""A reader of a halted local run gets fewer ticks than were confirmed as saved, with status 0 and no word.

One member is paused. The power fails just after a robot has seen a save, before either other member has
stored its commit mark (their writes take 150 ms). One of those two logs then loses its end: the run's one
disk fault. The folder is read-only to the reader.

Right: the reader gives every confirmed tick, fails, or at least says that it leaves some out. CONTROL=1
leaves the folder writable.
"""

import os
import signal
import time

from rigs.admitted import STOP, connect, model, records, run_id, status, trace, within
from rigs.case import CONTROL, need, say, verdict
from rigs.commands import crash_all, kill, mine, my, sh, spawn, tell

model(deadline=3, delay=8)
READER = ("setpriv", "--bounding-set=-dac_override,-fowner") if os.geteuid() == 0 else ()
for attempt in range(20):
    run = f"r{attempt}"
    spawn(
        "run", "m.toml", "--out", run, "--ticks", 10**6, "--pace", "lockstep", "--threads", 1, out="run.out"
    )
    robot = connect(run)
    robot.step(100, {"range": [1.0] * 32})
    nodes = sorted(status(run)["nodes"], key=lambda n: "input_leader" in n["roles"])
    everyone = list(mine())
    need(nodes[0]["pid"] in everyone, "no node")
    tell([nodes[0]["pid"]], STOP)
    time.sleep(1.5)
    robot.step(200, {"range": [1.0] * 32})
    within(10, lambda: robot.saved() == 300)
    logs = [f"{run}/nodes/{n['name']}/{run_id(run)}/input-log/input.log" for n in nodes[1:]]
    tracers = [trace(n["pid"], "write", "delay_enter=150ms", [log]) for n, log in zip(nodes[1:], logs)]
    robot.step(10, {"range": [2.0] * 32})
    need(within(20, lambda: robot.saved() == 310, 0.002), "the step was not saved")
    tell(everyone, signal.SIGKILL)
    crash_all()
    robot.close(flush=False)
    for t in tracers:
        kill(t)
    found = records(logs[0])
    save = max((len(r), i) for i, (_, r) in enumerate(found) if b"\xcd\x01\x36" in r)[1]
    os.truncate(logs[0], found[save - 1][0])
    if not CONTROL:
        sh("chmod", "-R", "a-w", run)
    read = my("export", run, "actuators", pre=READER)
    ticks = len(read[1].splitlines()) - 1
    say(f"the robot saw 310 ticks saved; export: status {read[0]}, {ticks} ticks, {read[2]!r}")
    if read[0] == 0 and ticks < 310 and not read[2]:
        sh("chmod", "-R", "u+w", run)
        again = len(my("export", run, "actuators", pre=READER)[1].splitlines()) - 1
        verdict(
            f"export gave {ticks} of 310 saved ticks with status 0 and no word; once the folder was "
            f"writable it gave {again}"
        )
verdict()
