"""The samples that are still on their way when a robot's script or block ends."""

import subprocess
import sys

import myelin
import pytest

TICKS = 1500

ROBOT = f"""
import code, contextlib, os, sys
os.sched_setaffinity(0, {{max(os.sched_getaffinity(0))}})  # so that the sending falls behind
import myelin, numpy as np

def send(run):
    run.wait_until_running()
    for tick in range({TICKS}):
        run.send("skin", tick, np.full(1000, tick % 7 / 10))
"""

ENDINGS = {
    "after an error that a prompt survived": """
code.InteractiveInterpreter().runsource("1 / 0")
run = myelin.connect("run")
send(run)
assert myelin._links._fatal_error() is None
""",
    "by sys.exit in the block": """
with myelin.connect("run") as run:
    send(run)
    sys.exit()
""",
    "in a generator that is dropped": """
def episodes():
    with myelin.connect("run") as run:
        yield send(run)
next(episodes())
""",
    "by an exception that is caught outside the block": """
with contextlib.suppress(KeyError), myelin.connect("run") as run:
    send(run)
    raise KeyError
""",
}


@pytest.mark.parametrize("ending", ENDINGS)
def test_no_sample_is_lost_in_silence(ending):
    model = myelin.Model()
    cells = model.module("a").population("cells", 1000, "IF_curr_exp")
    model.sensor("skin", cells, channels=1000, deadline=5, delay=20)
    with myelin.start(model, "run", TICKS, pace="lockstep", threads=1):
        robot = subprocess.run(
            [sys.executable, "-c", ROBOT + ENDINGS[ending]], capture_output=True, text=True, check=True
        )
    with myelin.connect("run") as run:
        logged = sum(sample.status == "accepted" for sample in run.inputs())
    # After a failure the wait is short, and a busy machine may outlast it.
    assert logged == TICKS or ("exception" in ending and "left input unanswered" in robot.stderr)
