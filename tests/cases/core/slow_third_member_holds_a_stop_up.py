"""With two zones and one slow disk, `stop` can take up to a minute.

Each sync of the third member takes 3.5 s, and the other two are sound. The leader is paused for 0.3 s, and
the user types `stop`. It may be silent for over 40 s. The phase of the syncs decides.

Right: `stop` ends the run. CONTROL=1 has no zones.
"""

import os
import shutil
import signal
import time

from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, my, poll, short, show, spawn, start
from rigs.shared_cluster import Cluster, model, status, until


def sound_leader():
    nodes = status("r").get("nodes", [])
    return next((n["name"] for n in nodes if "input_leader" in n["roles"] and n["name"] != lone), None)


need(shutil.which("strace"), "strace is not installed")
zones = {"a": "z0", "b": "z1", "c": "z0"}
lone = "b"
cluster = Cluster("abc", zones=None if CONTROL else zones)
cluster.up()
model(mods=2, sensor=True)
spawn("run", "m.toml", "--out", "r", "--ticks", 9000000, "--rover", *ON_CLUSTER, out="run.out")
saved = until("r", 2000)["saved_ticks"]
before = my("export", "r", "inputs", "--to", saved)
need(before[0] == 0, "the first export")
slow_syncs = "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=3500000"
start(["strace", "-qq", "-f", "-o", os.devnull, "-p", str(cluster.p[lone].pid), *slow_syncs])
time.sleep(12)
paused = cluster.p[need(poll(sound_leader, 40), "a sound leader")]
paused.send_signal(signal.SIGSTOP)
time.sleep(0.3)
paused.send_signal(signal.SIGCONT)
stop = show("stop", "r", t=40)
after = my("export", "r", "inputs", "--to", saved, t=25)
verdict(
    (stop[0] != 0 or after[:2] != before[:2]) and f"stop gave {short(stop)}, and export status {after[0]}"
)
