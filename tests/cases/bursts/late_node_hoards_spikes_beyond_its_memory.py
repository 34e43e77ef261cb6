"""A retina keeps time on its own nodes, while the eight modules that hear it are overloaded on two others.
Nothing fails. Those two nodes then take several times their memory limit, although `check` finds that they
need under half of it.

A sender may be 32,768 ticks ahead of the saved mark, and sends every frame at once. Inlets::take decodes all
of them into a track for each link, at four bytes a spike, however far behind the receiving module is. No
budget counts those tracks, and nothing holds the sender back, since its own tail is small.

The nodes read their limit from a `memory.max` in a mount namespace of their own. So nothing enforces it here,
and the script compares their resident memory with it. A real limit would have the kernel end both holders of
all eight modules.

Right: "A node heeds the memory limit", and "a shortage costs only time". The script allows 1.5 times the
limit, or a refusal.

CONTROL=1 lets one cell of the retina hear from the targets. The run is as late, but the retina cannot get
ahead.
"""

import os
import time
from pathlib import Path

from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, my, poll, spawn, text, wait
from rigs.shared_cluster import Cluster, last, status, until

LIMIT_MB = int(os.environ.get("LIMIT_MB", 512))
t = (
    'seed = 1\n[[module]]\nname = "retina"\nnodes = ["a", "b"]\n[[module.population]]\nname = "p"\n'
    'size = 100000\ncell = "SpikeSourcePoisson"\nparams = { rate = 20 }\n'
)
t += '[[module.population]]\nname = "q"\nsize = 1\ncell = "IF_curr_exp"\n'
for i in range(8):
    t += (
        f'[[module]]\nname = "v{i}"\nnodes = ["c", "d"]\n[[module.population]]\nname = "p"\n'
        f'size = 4000\ncell = "IF_curr_exp"\n'
    )
    t += (
        f'[[projection]]\nfrom = "retina.p"\nto = "v{i}.p"\n'
        f"connect = {{ fixed_outdegree = 1000 }}\nweight = {{ normal = [1e-4, 1e-5] }}\n"
        f"delay = 10\n"
    )
for i in range(8 if CONTROL else 0):
    t += (
        f'[[projection]]\nfrom = "v{i}.p[0:1]"\nto = "retina.q"\nconnect = "one_to_one"\n'
        f"weight = 0.001\ndelay = 100\n"
    )
Path("m.toml").write_text(t)
c = Cluster("abcd")
limited = (
    f"mount -t tmpfs none /sys/fs/cgroup && (cd /sys/fs/cgroup && mkdir memory && "
    f'echo {LIMIT_MB * 10**6} | tee memory.max > memory/memory.limit_in_bytes) && exec "$0" "$@"'
)
for n in c.names:
    apart = ["unshare", "--map-root-user", "--mount", "sh", "-c", limited]
    c.p[n] = spawn("node", *ON_CLUSTER, "--name", n, "--data", "data/" + n, out=n + ".log", pre=apart)
need(
    poll(lambda: my("cluster", "status", "cluster.toml")[0] == 0, 15),
    "the nodes did not start in their namespaces: " + text("a.log"),
)
planned = [
    " ".join(line.split())
    for line in my("check", "m.toml", *ON_CLUSTER, "--split", "off")[1].splitlines()
    if line.startswith("  c ") and " MB" in line
]
run = spawn(
    "run",
    "m.toml",
    "--out",
    "r",
    "--ticks",
    100000,
    *ON_CLUSTER,
    "--nodes",
    4,
    "--split",
    "off",
    "--pace",
    os.environ.get("PACE", "on"),
    out="run.out",
)
if wait(run, 5) in (1, 2) and "memory" in text("run.out"):
    verdict("", held="refused: " + last("run.out"))
until("r", 32)
peak = dict.fromkeys(c.names, 0)
end = time.time() + 36
while time.time() < end and max(peak.values()) < 3 * LIMIT_MB:
    time.sleep(0.5)
    for n, p in c.p.items():
        anonymous = next(
            line
            for line in Path(f"/proc/{p.pid}/status").read_text().splitlines()
            if line.startswith("RssAnon")
        )
        peak[n] = max(peak[n], int(anonymous.split()[1]) * 1024 // 10**6)
s = status("r")
facts = (
    f"under a limit of {LIMIT_MB} MB each, the nodes had {peak} MB at tick {s.get('tick')}, "
    f"with {s.get('saved_ticks')} saved; check's line for c was {planned}"
)
verdict(facts if max(peak.values()) > 1.5 * LIMIT_MB else "", held=facts)
