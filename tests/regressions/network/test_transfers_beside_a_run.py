"""Large transfers that a command or a node needs, beside a run that goes on or links that break."""

import contextlib
import subprocess
import threading
import time
from pathlib import Path

import myelin
import numpy as np
import pytest
from bad_disks import flip_at_share, inject, with_fault
from commands import QUICK, WHOLE, attempt, await_verified, begin, in_background, retry, saved_if_any, within
from harness import wait_until
from lab import ON_CLUSTER, Lab
from models import cells, module, table
from robots import in_own_process, start_run
from small_models import camera, paged_learner, placed, poisson_module, sensor
from verdict import promise

pytestmark = pytest.mark.usefixtures("ordinary_user")


def test_a_module_learns_on_while_an_export_reads_its_snapshot(cli):
    lab = Lab(cli).start()
    start_run(cli, paged_learner(outdegree=3000, rate=0.1, nodes=["n0", "n1"]), *WHOLE, "--snapshot-at=4608")
    cli.wait_for_saved("run", 9000)
    lab.kill(2)  # or it would stand in for the holder that is asked
    kept = [file.resolve() for file in lab.data(0).glob("*/kept-pages/0/*")]
    calls = Path("calls.txt")
    inject(cli, lab.nodes[0], "openat", f"delay_enter={30_000_000 // len(kept)}", kept, calls)

    def newest_page_after(reads):
        wait_until(lambda: calls.read_text().count("DELAYED") >= reads, "pages are read")
        return max(file.name for file in lab.data(0).glob("*/pages/0/[0-9]*"))

    begin(cli, "export", "run", "synapses", "--at", 4608, "--output", "weights.csv")
    first, last = newest_page_after(1), newest_page_after(len(kept) // 2)
    with promise():
        assert last > first


@contextlib.contextmanager
def breaking_link(lab, host, mbit):
    """That host's link is slow, and its connections are reset every two seconds."""
    lab.network.limit(host, mbit)
    over = threading.Event()

    def reset():
        count = 0
        with lab.network.on(host):
            while not over.wait(2):
                count += len(subprocess.check_output(["ss", "-KHt", "state", "established"]).splitlines())
        return count

    resets = in_background(reset)
    try:
        yield
    finally:
        over.set()
    if resets.result() == 0:
        pytest.skip("this kernel cannot reset connections")


def test_a_run_starts_over_a_link_that_breaks_sooner_than_its_model_travels(cli, wired):
    lab = wired(3).start()
    rows = "".join(f"{row % 1000},{row * 7919 % 4096},{row % 997 / 1000},5\n" for row in range(600_000))
    Path("synapses.csv").write_text("source,target,weight,delay\n" + rows)
    model = poisson_module("in", 1000, 1.0) + module("big", cells("p", 4096, "IF_curr_delta"))
    model += table("projection", {"from": "in", "to": "big", "connect": {"file": "synapses.csv"}})

    with breaking_link(lab, "desk", 10):
        run = attempt(
            cli,
            "run",
            cli.write(model),
            "--out",
            "run",
            "--ticks",
            64,
            *WHOLE,
            *QUICK,
            *ON_CLUSTER,
            seconds=45,
        )
    with promise():
        assert run.returncode == 0, run.stderr


def with_a_large_module(cli, lab):
    model = placed("a", (0, 1), cells("p", 300_000, "IF_curr_exp")) + sensor("s", "a.p[0:4]", channels=4)
    start_run(cli, model, "--pace", "lockstep", *WHOLE, "--snapshot-at=320")
    with myelin.connect("run") as run:
        run.step(4096 + 640, {"s": [1, 1, 1, 1]})
    await_verified(cli, "run")


def step_for_ever():
    with myelin.connect("run") as run:
        while True:
            run.step(1, {"s": [1, 1, 1, 1]})
            time.sleep(0.1)


def test_a_stand_in_gets_a_checkpoint_over_a_link_that_breaks_sooner_than_it_travels(cli, wired):
    lab = wired(4).start()
    with_a_large_module(cli, lab)
    with breaking_link(lab, 0, 8):
        lab.kill(1)
        saved = saved_if_any(cli, "run")
        in_background(in_own_process, step_for_ever)
        goes_on = within(40, lambda: saved_if_any(cli, "run") > saved)
    with promise():
        assert goes_on


def test_a_holder_gets_a_snapshot_over_a_link_that_breaks_sooner_than_it_travels(cli, wired):
    lab = wired(3).start()
    with_a_large_module(cli, lab)
    (snapshot,) = lab.data(1).glob("*/snapshots/0/????")
    in_background(in_own_process, step_for_ever)
    with breaking_link(lab, 0, 8):
        flip_at_share(snapshot, 0.5)
        verify = retry(cli, "verify", "run")
    with promise():
        assert verify.returncode == 0, verify.stdout


def test_a_member_answers_while_it_applies_a_large_log(cli):
    pixels = 256 * 256
    lab = Lab(cli).start()
    start_run(cli, camera(pixels), "--pace", "lockstep", ticks=5000)
    draw = np.random.default_rng(1)
    with myelin.connect("run") as run:
        for _ in range(100):
            run.step(1, {"camera": draw.random(pixels, np.float32)})
        assert run.saved() == 100
    lab.cut_power()
    # Each entry takes 0.1 s or more to apply, so that these 26 MB stand for gigabytes.
    slow = with_fault(cli, "mmap", "delay_enter=50ms", everywhere=False)
    slow.environment = {**cli.environment, "MALLOC_MMAP_THRESHOLD_": "200000"}
    lab.launch(0, slow)
    lab.start(1)
    lab.nodes[0].wait_for("taking part")

    stop = attempt(cli, "stop", "run", "--without", "n2")
    with promise():
        assert stop.returncode == 0 and "did not answer" not in stop.stderr, stop.stderr
