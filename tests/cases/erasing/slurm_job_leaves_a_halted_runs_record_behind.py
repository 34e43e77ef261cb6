"""The shipped Slurm job gathers nothing if one machine has failed and another's node has crashed, so the
whole record goes with the allocation.

examples/cluster/slurm.sbatch runs unchanged, with a shell script in place of srun. One machine fails for
good, and the run goes on. Later one node's process is killed; its machine and disk are sound. At the time
limit the job restarts that node, but its `stop` and `gather` both refuse for want of the dead machine. It
takes the cluster down and ends. Two disks had every saved tick, and "go with the allocation".

Right: clusters.md says that the job "goes on when a machine fails" and "gathers the record however the run
ended". The control leaves the crash out.
"""

import os
import signal
import time
from pathlib import Path

from rigs.case import CONTROL, FOLDER, PROGRAM, need, say, verdict
from rigs.commands import my, start, wait
from rigs.shared_cluster import Cluster, model, notes, until

JOB = os.environ.get("JOB", os.path.dirname(PROGRAM) + "/../examples/cluster/slurm.sbatch")
need(os.path.exists(JOB), "no " + JOB)
os.mkdir("bin")
os.symlink(PROGRAM, "bin/myelin")
Path("srun.sh").write_text('[ -e "$1.gone" ] && exit 1\nshift\nexec myelin "$@"\n')
cluster = Cluster("abc", head='exclusive = true\nlaunch = ["sh", "srun.sh", "{name}"]\ndata = "data"\n')
os.rename("cluster.toml", "slurm.toml")
model("brain.toml", mods=3)
job = start(
    ["sh", JOB],
    "job.out",
    env=os.environ | {"PATH": f"{FOLDER}/bin:{os.environ['PATH']}", "SLURM_JOB_ID": "7"},
)
pids = {n["name"]: n["pid"] for n in until("runs/7", 1000)["nodes"]}
Path("c.gone").touch()
os.kill(pids["c"], signal.SIGKILL)
saved = until("runs/7", 6000)["saved_ticks"]
before = my("export", "runs/7", "spikes", "--to", saved)
need(before[0] == 0, "the export")
if not CONTROL:
    os.kill(pids["b"], signal.SIGKILL)
time.sleep(1)
job.send_signal(signal.SIGUSR1)  # five minutes are left
need(wait(job, 300) is not None, "the job does not end")
say(notes("job.out"))
after = my("export", "results/7", "spikes", "--to", saved)
verdict(
    after[:2] != before[:2]
    and f"{saved} ticks were saved and two disks are sound, but the job ended with status "
    f"{job.returncode} and kept none: {after[2]}"
)
