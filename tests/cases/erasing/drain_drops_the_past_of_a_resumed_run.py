"""A drain lets a node go that has the last copy of a live run's old samples, if that run does not list it.

A finished run's machines a, b and c have been replaced by the book, so it is stored on d, e and f. Some day
the cluster is started, and `resume` is typed while g, h and i are up and d, e and f take 3 s longer. The
command waits for those, takes the input log's end from them, and leaves them out of the run. So the new
members can never fetch the log's old chunks, and nothing says so: `verify` passes. Later d, e and f are
drained. Each drain exits 0 at once and copies nothing, since the live run has no seat or module there. With
those machines, the samples of the run's first part are gone.

Right: the resumed run gets its past, or the drains copy it, or they refuse. In the control, all nodes are up
before the resume.
"""

import glob
import json
import signal
import time
from pathlib import Path

from rigs.case import CONTROL, need, say, verdict
from rigs.commands import ON_CLUSTER, my, poll, short, show, spawn, wait
from rigs.shared_cluster import Cluster, members, model, notes, status

FIRST = 20000
cluster = Cluster("abc")
cluster.up()
model(mods=2, sensor=True)
need(
    my("run", "m.toml", "--out", "r", "--ticks", FIRST, "--rover", "--nodes", 3, *ON_CLUSTER)[0] == 0,
    "the run",
)
run = json.loads(Path("r/run.json").read_text())["id"]
before = my("export", "r", "inputs", "--to", FIRST)
need(before[0] == 0, short(before))


def replace(names, edit_each_time):
    """Gives those whose drain has returned, and which have then gone."""
    gone = []
    for n in names:
        if show("cluster", "drain", "cluster.toml", n, t=80)[0] != 0:
            break
        cluster.down(n, how=signal.SIGTERM)
        cluster.destroy(n)
        gone.append(n)
        if edit_each_time:
            cluster.retire(n)
    cluster.retire(*gone)
    return gone


def with_first_samples():
    return sorted(
        {
            f.split("/")[1]
            for f in glob.glob(f"data/*/{run}/record/inputs/*/*")
            if f.rsplit("/", 1)[1].strip("0") == ""
        }
    )


need(with_first_samples(), "the input log has no chunk yet")
cluster.write("abcdef")
cluster.up(*"def")
need(my("cluster", "up", "cluster.toml")[0] == 0, "cluster up")
need(replace("abc", True) == list("abc"), "the first drains")
need(poll(lambda: my("verify", "r")[0] == 0, 20), "verify")
cluster.down(how=signal.SIGTERM)

cluster.write("defghi")
cluster.up(*("defghi" if CONTROL else "ghi"))
command = spawn("resume", "r", "--ticks", 170000, out="resume.log")
if not CONTROL:
    time.sleep(3)
    cluster.up(*"def")


def goes_on():
    return (status("r").get("saved_ticks") or 0) > FIRST + 500


need(
    poll(lambda: goes_on() or command.poll() is not None, 40),
    "the run does not go on: " + notes("resume.log"),
)
if command.poll() is not None:  # a refusal is right too
    say("the first resume:", notes("resume.log"))
    command = spawn("resume", "r", "--ticks", 170000, out="resume.log")
    need(poll(goes_on, 40), "the run does not go on: " + notes("resume.log"))
time.sleep(10)
state = status("r")
say(
    "the resume:",
    notes("resume.log"),
    "; members",
    members(state),
    "; degraded:",
    state.get("degraded"),
    "; the first chunk of samples is on",
    with_first_samples(),
)
show("verify", "r")
gone = replace("def", False)  # a `cluster up` in between might give the run the next one as a spare
show("stop", "r")
wait(command, 20)
after = my("export", "r", "inputs", "--to", FIRST, t=40)
verdict(
    after[:2] != before[:2]
    and f"the drains of {', '.join(gone)} exited 0, and the first chunk of samples is now on "
    f"{with_first_samples() or 'no disk'}; "
    f"export inputs gave {before[1].count('accepted')} accepted samples, and now status {after[0]}: "
    f"{after[2].strip()[-200:]}"
)
