"""On a real network a transfer takes time. It neither passes for silence, nor holds up the run."""

import contextlib
import shutil
import subprocess
import tempfile
import threading
import time
from pathlib import Path

import myelin
import numpy as np
import pytest
from bad_disks import inject
from commands import QUICK, WHOLE, attempt, await_verified, begin, finish, in_background, saved_if_any, within
from harness import PATIENCE_S
from lab import ON_CLUSTER, Lab
from models import cells, module, probe, table
from robots import in_own_process, start_run
from small_models import actuator, camera, paged_learner, placed, poisson_module, ring, sensor
from verdict import promise

pytestmark = pytest.mark.usefixtures("ordinary_user")

# What a node sends in 4 s. The links stay full while a stand-in waits for a core, so those tests run alone.
MOST_BYTES_IN_A_PAUSE = 100e6
BYTES_IN_A_TICK = MOST_BYTES_IN_A_PAUSE / 4000


def probed_modules(count, size, cell="IF_curr_delta", i_offset=0.8):
    """They cost little to compute, and their record grows by 4 kB a second for each cell."""
    population = cells("p", size, cell, i_offset=i_offset)
    return "".join(module(f"m{index}", population) + probe(f"m{index}") for index in range(count))


def test_a_busy_run_reads_after_its_cluster_has_gone_on(cli, wired):
    wired(3).start()
    model = probed_modules(18, 1200, "IF_curr_exp", {"uniform": [0.5, 1.0]})
    cli.run(cli.write(model), "first", 4200, "--copies", 1, *ON_CLUSTER)
    before = cli.digest("first")
    cli.run(cli.write(ring(3, 32)), "second", 64, *ON_CLUSTER)

    for _ in range(3):
        after = attempt(cli, "digest", "first")
        with promise():
            assert (after.returncode, after.stdout) == (0, before), after.stderr


@contextlib.contextmanager
def bad_link(lab, mbit):
    """The desk's link is slow, and its connections are reset every two seconds."""
    lab.network.limit("desk", mbit)
    over = threading.Event()

    def reset():
        count = 0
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


@pytest.mark.parametrize("link", ["good", "bad"])
def test_a_halted_camera_run_can_be_stopped(cli, wired, link):
    pixels = 256 * 256
    lab = wired(3).start()
    start_run(cli, camera(pixels), "--pace", "lockstep", ticks=5000)
    draw = np.random.default_rng(1)
    with myelin.connect("run") as run:
        for _ in range(40):
            run.step(10, {"camera": draw.random((10, pixels), np.float32)})
        assert run.saved() == 400
    lab.cut_power()
    lab.start(0, 1)
    time.sleep(5)

    with bad_link(lab, 100) if link == "bad" else contextlib.nullcontext():
        stop = attempt(cli, "stop", "run", "--without", "n2", seconds=3 * PATIENCE_S)
        with promise():
            assert stop.returncode == 0 and "tick 400" in stop.stderr, stop.stderr


def test_a_run_is_gathered_over_a_link_that_breaks_sooner_than_a_chunk_or_snapshot_travels(cli, wired):
    lab = wired(3).start()
    large = cells("p", 600_000, "IF_curr_exp", {"v": {"uniform": [-65.0, -51.0]}}, tau_m=2000.0)
    model = cli.write(probed_modules(2, 1000, "IF_curr_exp", {"uniform": [0.5, 1.0]}) + module("big", large))
    cli.run(model, "run", 4200, "--copies", 1, "--snapshot-at", 320, *WHOLE, *ON_CLUSTER)
    cli("gather", "run", "--out", "near")

    with bad_link(lab, 20):
        far = attempt(cli, "gather", "run", "--out", "far", seconds=3 * PATIENCE_S)
        with promise():
            assert far.returncode == 0, far.stderr
            assert sizes_in("far") == sizes_in("near"), far.stderr
    assert cli.digest("far") == cli.digest("near")


def sizes_in(gathered):
    return {
        file.relative_to(gathered): file.stat().st_size
        for file in Path(gathered, "nodes").rglob("*")
        if file.is_file()
    }


def test_a_gathered_run_with_a_chunk_of_over_64_mib_verifies(cli):
    cli(
        "run",
        cli.write(probed_modules(1, 5000, "IF_curr_exp", {"uniform": [0.5, 1.0]})),
        "--out",
        "run",
        "--ticks",
        4200,
        *WHOLE,
        *QUICK,
    )
    cli("gather", "run", "--out", "gathered")
    assert max(sizes_in("gathered").values()) > 64 << 20

    verify = attempt(cli, "verify", "gathered")
    with promise():
        assert verify.returncode == 0, verify.stdout + verify.stderr


def test_a_split_module_with_a_long_synapse_list_runs(cli):
    neurons = 1 << 18
    rows = "".join(f"{row % 1000},{row * 7919 % neurons},4,5\n" for row in range(3_500_000))
    Path("synapses.csv").write_text("source,target,weight,delay\n" + rows)
    model = poisson_module("in", 1000, 10.0) + module("big", cells("p", neurons, "IF_curr_delta"))
    model = cli.write(
        model + table("projection", {"from": "in", "to": "big", "connect": {"file": "synapses.csv"}})
    )
    cli("run", model, "--out", "whole", "--ticks", 64, *WHOLE, *QUICK)

    cut = attempt(cli, "run", model, "--out", "cut", "--ticks", 64, "--split", "big=64", *QUICK)
    with promise():
        assert cut.returncode == 0, cut.stderr
        assert cli.digest("cut") == cli.digest("whole")


def kill_a_follower_and_watch(lab, ticks):
    """For each stretch of the next so many ticks: how many were saved, and the most that a node sent."""
    leader = lab.leader("run")
    lab.kill(next(index for index in lab.holders("run") if index != leader))
    seen = []  # the saved mark, between two counts of what each survivor has sent
    with myelin.connect("run") as run:
        goal, deadline = run.saved() + ticks, time.monotonic() + PATIENCE_S
        while not seen or seen[-1][1] < goal:
            assert time.monotonic() < deadline, "the run does not go on"
            before = [lab.network.bytes_sent(index) for index in lab.nodes]
            seen.append((before, run.saved(), [lab.network.bytes_sent(index) for index in lab.nodes]))
            time.sleep(0.1)
    return [
        (later_mark - mark, max(np.subtract(until, since)))
        for at, (_, mark, since) in enumerate(seen)
        for until, later_mark, _ in seen[at:]
    ]


def film_and_note_refusals(pixels, last_tick):
    """Sends 20 frames a second. For those that left over 150 ms early: the tick, and if it was late."""
    frames = np.random.default_rng(1).random((16, pixels), np.float32)
    receipts = {}
    with myelin.connect("run") as run:
        for tick in run.ticks():
            if tick >= last_tick:
                break
            if tick % 50 == 0:
                receipt = run.send("camera", tick + 200, frames[tick // 50 % 16])
                if run.tick() < tick + 50:
                    receipts[tick] = receipt
        return [(tick, receipt.result(PATIENCE_S) == "late") for tick, receipt in receipts.items()]


@pytest.mark.alone
def test_copying_old_ticks_does_not_freeze_a_camera_run(cli, wired):
    pixels = 320 * 240
    lab = wired(3).start()
    eye = module("eye", cells("on", pixels, "SpikeSourcePoisson"), cells("out", 2, "IF_curr_delta"))
    eye += sensor("camera", "eye.on", delay=60, kind="rate", channels=pixels) + actuator("wheels", "eye.out")
    start_run(cli, probed_modules(9, 500) + eye, *WHOLE)
    with lab.network.on("robot"):
        filming = in_background(in_own_process, film_and_note_refusals, pixels, 52000)
    cli.wait_for_saved("run", 36000)

    stretches = kill_a_follower_and_watch(lab, 15000)
    # A busy machine has frames refused before the fault as well.
    before, after = (
        sum(late for tick, late in filming.result() if first <= tick < first + 15000)
        for first in (21000, 36000)
    )
    with promise():
        assert max(sent for saved, sent in stretches if saved < 100) <= MOST_BYTES_IN_A_PAUSE
        assert after <= before + 120


@pytest.mark.alone
def test_copying_old_ticks_does_not_stop_saving(cli, wired):
    lab = wired(3).start()
    start_run(cli, probed_modules(12, 250), "--copies", 1)
    cli.wait_for_saved("run", 36000)

    stretches = kill_a_follower_and_watch(lab, 25000)
    with promise():
        # Also where saving goes on, but falls further and further behind.
        assert max(sent - saved * BYTES_IN_A_TICK for saved, sent in stretches) <= MOST_BYTES_IN_A_PAUSE


@pytest.fixture
def quick_disk(cli):
    """A folder in memory, if there is room."""
    place = "/dev/shm" if shutil.disk_usage("/dev/shm").free > 8e9 else cli.folder
    with tempfile.TemporaryDirectory(dir=place) as folder:
        yield folder
        cli.end_all()


def step_for_ever(rates):
    frames = np.random.default_rng(1).random((2, 2, rates), np.float32)
    with myelin.connect("run") as run:
        while True:
            for pair in frames:
                run.step(2, {"camera": pair}, confirm=False)


def test_a_restarted_member_catches_up_beside_a_wide_sensor(cli, wired, quick_disk):
    rates = 28000
    lab = wired(3)
    for index in lab.listed:
        lab.data(index).symlink_to(tempfile.mkdtemp(dir=quick_disk))
    lab.start()
    start_run(cli, camera(rates), *WHOLE, "--pace", "lockstep")
    in_background(in_own_process, step_for_ever, rates)
    nodes = cli.wait_for_saved("run", 800)["nodes"]
    first = min(lab.others(lab.leader("run")), key=lambda index: len(nodes[index]["modules"]))
    lab.kill(first)
    time.sleep(1)
    lab.start(first)
    restarted_at = saved_if_any(cli, "run")
    time.sleep(20)
    mb_per_second = (saved_if_any(cli, "run") - restarted_at) * rates * 4 / 20e6
    cli.wait_for_saved("run", restarted_at + 1500)

    lab.kill(lab.others(first)[0])
    time.sleep(1)
    saved = saved_if_any(cli, "run")
    with promise():
        assert within(40, lambda: saved_if_any(cli, "run") > saved + 100)
    if mb_per_second <= 13:
        pytest.skip("this machine is too busy for the samples to outrun a catch-up")


def test_a_slow_link_does_not_pass_for_a_lost_record(cli, wired):
    lab = wired(3).start()
    model = cli.write("".join(poisson_module(f"m{index}", 200_000, 4.0) for index in range(8)))
    cli.run(model, "run", 12300, "--copies", 1, "--compute-nodes", 3, *ON_CLUSTER)
    right = cli.digest("run")
    lab.network.limit("desk", 20)

    read = attempt(cli, "digest", "run")
    with promise():
        assert (read.returncode, read.stdout) == (0, right), read.stderr


def test_snapshots_that_take_long_to_send_are_copied_to_a_holder_that_lost_them(cli, wired):
    lab = wired(3).start()
    model = placed("a", (0, 1), cells("p", 300_000, "IF_curr_exp")) + sensor("s", "a.p[0:4]", channels=4)
    start_run(cli, model, "--pace", "lockstep", *WHOLE, *(f"--snapshot-at={320 * n}" for n in range(1, 5)))
    with myelin.connect("run") as run:
        run.step(4096 + 640, {"s": [1, 1, 1, 1]})
        await_verified(cli, "run")
        lab.network.limit(1, 16)
        lab.replace_disk(1)

        def all_have_two_copies():
            run.step(1, {"s": [1, 1, 1, 1]})
            numbers = [file.name for file in Path().glob("data*/*/snapshots/0/????")]
            return all(numbers.count(f"{number:04}") >= 2 for number in range(4))

        with promise():
            assert within(PATIENCE_S, all_have_two_copies)


def test_a_module_learns_on_while_verify_reads_its_pages(cli):
    lab = Lab(cli).start()
    snapshots = [f"--snapshot-at={4096 * n + 512}" for n in range(1, 4)]
    start_run(cli, paged_learner(outdegree=3000, rate=0.1), *WHOLE, *snapshots)
    cli.wait_for_saved("run", 15000)
    kept = [file.resolve() for file in Path().glob("data*/*/kept-pages/0/*")]
    for node in lab.nodes.values():
        # As on a slow disk. Only the check drops a file from the cache.
        inject(cli, node.process, "fadvise64", f"delay_enter={40_000_000 // len(kept)}", kept)

    verify = begin(cli, "verify", "run")
    marks = []
    while verify.process.poll() is None:
        marks.append(saved_if_any(cli, "run"))
        time.sleep(0.2)
    assert finish(verify).returncode == 0
    marks = [mark for mark in marks if mark]  # without an answer it is 0, and any later one would be progress
    with promise():
        # At first there is room for pages to wait, so the total alone shows too little.
        assert all(later > mark for mark, later in zip(marks, marks[len(marks) * 3 // 10 :], strict=False))
        assert marks[-1] >= marks[0] + 1500


def test_a_run_of_many_modules_is_verified_and_gathered_over_a_slow_link(cli, wired):
    lab = wired(3).start()
    model = "".join(poisson_module(f"m{index}", 10, 5.0) for index in range(400))
    cli.run(cli.write(model), "run", 320, *ON_CLUSTER)
    await_verified(cli, "run")
    lab.network.limit("desk", 2)
    with promise():
        for command in (["verify", "run"], ["gather", "run", "--out", "gathered"]):
            result = attempt(cli, *command)
            assert result.returncode == 0, result.stderr


def test_verify_goes_on_after_a_lost_connection(cli, wired):
    lab = wired(3).start()
    cli.run(cli.write(ring(3)), "run", 1000, "--snapshot-at", 500, *ON_CLUSTER)
    await_verified(cli, "run")
    snapshots = list(Path().glob("data*/*/snapshots/*/*"))
    for node in lab.nodes.values():
        inject(cli, node.process, "fadvise64", "delay_enter=2000000", snapshots)

    verify = begin(cli, "verify", "run")
    time.sleep(1.5)
    if not subprocess.check_output(["ss", "-KHt", "state", "established"]):
        pytest.skip("this kernel cannot reset connections")
    result = finish(verify)
    with promise():
        assert result.returncode == 0, result.stderr
