"""`status`, `export`, `digest`, `verify` and `report` of somebody else's halted local run write a file
outside its folder.

In the folder, a node's `input-log` is a link to a folder elsewhere. `stop` refuses that, since "a run writes
only inside its folder". But a reader that finds log entries on one disk only copies the log to a second node,
and follows the link: it makes `kept.log` there, or replaces a file of that name. The place must hold a log of
this run, which limits the harm.

Right: a folder's links reach nothing: refuse, or leave the last entries out. In the control there are no
links.
"""

import glob
import os
import shutil
import signal
import time
from pathlib import Path

from rigs.case import CONTROL, FOLDER, need, verdict
from rigs.commands import crash, poll
from rigs.limits import SMALL, family, my, spawn, status, text, write

write(
    "m.toml",
    SMALL + '[[sensor]]\nname = "range"\nto = "m.p[0:96]"\nchannels = 32\ndeadline = 5\ndelay = 20\n'
    '[[actuator]]\nname = "wheels"\nfrom = "m"\nchannels = 2\ntau = 30.0\n',
)


def outside():
    return {p: Path(p).read_bytes() for p in glob.glob("outside/*/*") if os.path.isfile(p)}


for _attempt in range(3):
    shutil.rmtree("r", ignore_errors=True)
    command = spawn("run", "m.toml", "--out", "r", "--ticks", 100000, "--rover", "--threads", 1, out="r.log")
    need(
        poll(lambda: os.path.exists("r/run.json") and (status("r").get("saved_ticks") or 0) > 600, 40),
        text("r.log"),
    )
    followers = [n for n in status("r")["nodes"] if "input_leader" not in n["roles"]]
    for n in followers:
        os.kill(n["pid"], signal.SIGSTOP)
    time.sleep(0.1)
    crash(family(command.pid))
    writers = []
    for words in ["status"], ["export", "inputs"], ["digest"], ["verify"], ["report"]:
        for folder in "received", "outside":
            shutil.rmtree(folder, ignore_errors=True)
        shutil.copytree("r", "received")
        os.mkdir("outside")
        for n in followers:
            log = glob.glob(f"received/nodes/{n['name']}/*/input-log")[0]
            shutil.copytree(log, "outside/" + n["name"])
            if not CONTROL:
                shutil.rmtree(log)
                os.symlink(f"{FOLDER}/outside/{n['name']}", log)
        before = outside()
        r = my(words[0], "received", *words[1:])
        if changed := [p for p, content in outside().items() if before.get(p) != content]:
            writers.append(f"{words[0]} (status {r.status}) wrote {changed[0]}")
    if writers:
        verdict("; ".join(writers))
verdict(None)
