"""What one sender gives the input log neither changes nor holds up what another does."""

import contextlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import myelin
import numpy as np
import pytest
from commands import ENDLESS
from harness import PATIENCE_S, wait_until
from models import cells
from robots import LOCKSTEP, REFUSALS, connect_from, start_run
from small_models import camera, module_with, sensor, touch
from verdict import promise

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")


def test_steps_at_the_same_time_log_no_values_for_ticks_that_they_were_not_sent_for(cli):
    job = myelin.start(cli.write(touch()), "run", ENDLESS, **LOCKSTEP, link_delay=10)
    sent = set()

    def step(robot, ticks, value):
        first = robot.tick()
        with contextlib.suppress(*REFUSALS):
            robot.step(ticks, {"touch": [value] * 4} if value else {})
            first = robot.stepped - ticks  # the other's step may have ended before this one began
        sent.update((tick, value) for tick in range(first, first + ticks) if value)

    with job, job.connect() as run, ThreadPoolExecutor() as pool:
        for short, long in [(1, 2), (3, 4), (5, 6), (0, 7), (0, 8), (0, 9)]:  # 0 only closes its ticks
            with myelin.connect("run") as one, myelin.connect("run") as other:
                for robot in (one, other):
                    robot.saved()
                list(pool.map(step, (one, other), (5, 20), (short, long)))
        logged = {(each.tick, each.values[0]) for each in run.inputs()}
    assert logged
    with promise():
        assert logged - sent == set()


def bytes_sent_by(lab, host):
    with lab.network.on(host):
        devices = Path("/proc/thread-self/net/dev").read_text().splitlines()[2:]
    return sum(int(line.split(":")[1].split()[8]) for line in devices)


def test_a_frame_goes_to_each_member_once(cli, wired):
    lab = wired(3).start()
    start_run(cli, camera(65536, deadline=200, delay=250))
    cli.wait_for_saved("run", 500)
    run = connect_from(lab, "robot")
    frame = np.random.default_rng(1).random(65536, np.float32)
    before, receipts = bytes_sent_by(lab, "robot"), []
    for ahead in (500, 0) * 5:
        receipts.append(run.send("camera", run.tick() + ahead, frame))
        receipts[-1].result(PATIENCE_S)
    copies = (bytes_sent_by(lab, "robot") - before) / frame.nbytes / len(receipts)
    run.close()
    with promise():
        assert copies < 6  # three, and some for a busy machine


def test_a_sample_does_not_wait_for_a_large_intervention(cli, wired):
    lab = wired(3).start()
    timing = {"deadline": 5, "delay": 20}
    model = module_with("m", cells("cells", 100_000, "IF_curr_exp"), interventions=timing)
    start_run(cli, model + sensor("touch", "m.cells", channels=2, **timing))
    cli.wait_for_saved("run", 100)
    run = connect_from(lab, "robot")
    rng = np.random.default_rng(1)
    values = {name: 1 + rng.random(100_000) for name in ("cm", "tau_m", "tau_refrac", "i_offset")}
    size = sum(each.nbytes for each in values.values())
    lab.network.limit("robot", 20, queue_ms=20)
    before = bytes_sent_by(lab, "robot")
    run.set("m.cells", run.tick() + 60_000, **values)
    wait_until(lambda: bytes_sent_by(lab, "robot") - before > size / 20, "the intervention is on its way")
    run.send("touch", run.tick(), [1, 1]).result(PATIENCE_S)
    copies = (bytes_sent_by(lab, "robot") - before) / size
    run.close(flush=False)
    with promise():
        assert copies < 1.5  # of three
