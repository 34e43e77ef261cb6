"""After the input log's leader is paused, readers of a small paced run sometimes wait 1.5 s, though no tick
is late.

Right: about 160 ms and the time to send a tail (controller.md, "Stand-ins"), as after most pauses. The long
waits were only in the report, which took half of the pause for the old leader's distance. The script makes up
to 15 runs.

CONTROL=1 pauses nothing.
"""

import json
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import time

from rigs.case import CONTROL, PROGRAM, verdict

MAKE = pathlib.Path(__file__).resolve().parents[3] / "benchmarks/make_model.py"


def ask(what):
    done = subprocess.run([PROGRAM, what, "run", "--json"], capture_output=True, text=True, timeout=60)
    return json.loads(done.stdout) if done.returncode == 0 else {}


def trial():
    words = [
        PROGRAM,
        "run",
        "lab.toml",
        "--out",
        "run",
        "--ticks",
        "8000",
        "--nodes",
        "6",
        "--threads",
        "2",
        "--rover",
    ]
    command = subprocess.Popen(words, stderr=subprocess.DEVNULL)
    try:
        while ((status := ask("status")).get("saved_ticks") or 0) < 3000:
            assert command.poll() is None, "the run ended early"
            time.sleep(0.1)
        node = next(node for node in status["nodes"] if "input_leader" in node["roles"])
        if not CONTROL:
            os.kill(node["pid"], signal.SIGSTOP)
            time.sleep(3)
            os.kill(node["pid"], signal.SIGCONT)
        assert command.wait(120) == 0, "the run failed"
    finally:
        command.terminate()
        command.wait()
    report = ask("report")
    shutil.rmtree("run")
    lag, late = round(report["publish_lag_ms"]["max"]), round(report["lateness_ms"]["max"])
    print(
        f"{node['name']} {node['roles']}: readable after {lag} ms at most; worst tick {late} ms late",
        flush=True,
    )
    return lag, late


pathlib.Path("lab.toml").write_bytes(
    subprocess.check_output([sys.executable, MAKE, "lab", "--neurons", "4000"])
)
judged = 0
for _ in range(3 if CONTROL else 15):
    lag, late = trial()
    judged += late < 200  # a run that fell behind shows nothing
    if late < 200 and lag > 1000:
        verdict(f"readers waited {lag} ms")
assert judged >= 2, "the machine is too busy"
verdict()
