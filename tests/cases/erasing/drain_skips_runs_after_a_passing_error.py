"""After a passing error, nodes go on saying that they hold nothing of a stored run, and drains then move
nothing of it.

A finished run with a sensor is on a, b and c, beside a long one. For a few seconds, opening its `record`
folder fails with EIO on those nodes, as when their file server has a hiccup, and `verify` is typed meanwhile.
No byte is harmed, and the run reads well afterwards. Then the three are drained, one at a time, beside three
idle machines. Every drain exits 0 with "it can be stopped", and the machines go. The run, with its samples,
was copied nowhere.

Right: a drain moves every run of which the node has a part, or refuses. The control leaves the error out.
With VERIFY=0 nobody types anything, and the error lasts until the nodes' patrols have come by.
"""

import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from rigs.case import CONTROL, FOLDER, need, say, verdict
from rigs.commands import ON_CLUSTER, my, poll, show, text, wait
from rigs.shared_cluster import Cluster, model, runs

need(shutil.which("strace"), "strace is not installed")
OLD, NEW = list("abc"), list("def")
cluster = Cluster(OLD)
cluster.up()
model(mods=2, sensor=True)
with open("long.toml", "w") as f:  # some 200 MB on each node, which its patrol takes 50 s to read
    for i, pair in enumerate(["ab", "bc", "ca"]):
        f.write(
            f'[[module]]\nname = "s{i}"\nnodes = {json.dumps(list(pair))}\n[[module.population]]\n'
            f'name = "p"\nsize = 1000\n'
            'cell = "SpikeSourcePoisson"\nparams = { rate = 150.0 }\n'
        )
need(
    show("run", "m.toml", "--out", "r", "--ticks", 9000, "--rover", "--pace", "off", *ON_CLUSTER)[0] == 0,
    "the run",
)
need(
    my("run", "long.toml", "--out", "long", "--ticks", 1000000, "--pace", "off", *ON_CLUSTER, t=350)[0] == 0,
    "the long run",
)
run = json.loads(Path("r/run.json").read_text())["id"]
cluster.write(OLD + NEW)
cluster.up(*NEW)
need(my("cluster", "up", "cluster.toml")[0] == 0, "cluster up")
need(poll(lambda: all(r["two_copies"] for r in runs()), 30), "two good copies")
time.sleep(5)

tracers = (
    []
    if CONTROL
    else [
        subprocess.Popen(
            [
                "strace",
                "-f",
                "-qq",
                "-o",
                n + ".trace",
                "-P",
                f"{FOLDER}/data/{n}/{run}/record",
                "-e",
                "trace=openat",
                "-e",
                "inject=openat:error=" + os.environ.get("ERROR", "EIO"),
                "-p",
                str(cluster.p[n].pid),
            ]
        )
        for n in OLD
    ]
)
began = time.time()
time.sleep(1)


def all_have_met_it():
    if os.environ.get("VERIFY") != "0":
        show("verify", "r")
    return CONTROL or all(os.path.exists(n + ".trace") and "INJECTED" in text(n + ".trace") for n in OLD)


need(poll(all_have_met_it, 75, 1), "the error is not met")
time.sleep(2)
for t in tracers:
    t.terminate()
for t in tracers:
    wait(t, 10)
say(f"the errors ended after {time.time() - began:.1f} s")
time.sleep(3)
before = {table: my("export", "r", table) for table in ("inputs", "spikes")}
need(all(b[0] == 0 for b in before.values()), "the run cannot be read before the drains")

gone = []
for n in OLD:
    if show("cluster", "drain", "cluster.toml", n, t=70)[0] != 0:
        break
    gone.append(n)
if gone:
    cluster.down(*gone, how=signal.SIGTERM)
    cluster.destroy(*gone)
    cluster.retire(*gone)
show("cluster", "runs", "cluster.toml")
left = [n for n in cluster.names if os.path.exists(f"data/{n}/{run}")]
for table in before:
    after = my("export", "r", table, t=30)
    if after[:2] != before[table][:2]:
        verdict(
            f"the drains of {', '.join(gone)} exited 0, and {len(left)} of the nodes that stay have "
            f"any of the run; it had "
            f"{before['inputs'][1].count('accepted')} accepted samples, and export {table} gives "
            f"status {after[0]}: {after[2].strip()[-200:]}"
        )
verdict(None)
