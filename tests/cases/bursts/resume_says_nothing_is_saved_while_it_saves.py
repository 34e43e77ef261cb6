"""A late paced run is stopped and resumed on five nodes, and one member of its input log is killed once it
saves again. The command says "nothing is saved until the input log hears from" that node, and advises to end
it and give the node up with --without. But the run goes on saving, and replaces the member by itself.

A resume computes all ticks whose samples are sealed in the phase `preparing`, which for a late run are many.
Progress::reopening stays set until then, and Supervisor::look takes it to mean that the log is held up.

Right: that advice comes only while nothing is saved. CONTROL=1 kills the member in the first run, without a
stop.
"""

from rigs.bursts import heavy_model
from rigs.case import CONTROL, FOLDER, hit, need, verdict
from rigs.commands import ON_CLUSTER, poll, show, spawn, text, wait
from rigs.shared_cluster import Cluster, status, until

heavy_model(24000, start=200)
c = Cluster("abcde")
c.up()
run = spawn(
    "run",
    "m.toml",
    "--out",
    "r",
    "--ticks",
    100000,
    *ON_CLUSTER,
    "--nodes",
    5,
    "--rover",
    "--split",
    "off",
    "--copies",
    1,
    out="run.out",
)
s = until("r", 640, 200)
if not CONTROL:
    need(poll(lambda: (status("r").get("tick") or 0) > 9000, 30), "the run does not go on")
    need(show("stop", "r")[0] == 0 and wait(run, 30) is not None, "stop")
    stopped = until("r", 1)["saved_ticks"]
    hit(stopped < 5000, "the run was not late enough at the stop")
    run = spawn("resume", "r", out="run.out")
    s = until("r", stopped + 320, 200)
victim = next(n["name"] for n in s["nodes"] if "input_log" in n["roles"] and "input_leader" not in n["roles"])
c.down(victim)
advice = poll(lambda: [line for line in text("run.out").splitlines() if "nothing is saved until" in line], 8)
mark = need(poll(lambda: status("r").get("saved_ticks"), 20), "status has no saved mark")
until("r", mark + 1, 40)
later = until("r", mark + 320, 200)["saved_ticks"]
facts = f"with {victim} dead, the saved mark went from {mark} to {later}"
verdict(
    f"{facts}, after the command had said: {advice[0].replace(FOLDER + '/', '')}" if advice else "",
    held=facts,
)
