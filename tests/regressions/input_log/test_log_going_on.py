"""`stop` and `resume` must tell which input log is the run's, and take no saved tick back."""

import re
import shutil
import signal
import time

import myelin
from bad_disks import flip_at_share, with_fault
from commands import (
    ENDLESS,
    QUICK,
    attempt,
    await_folder,
    await_verified,
    begin,
    ends_within,
    finish,
    kill,
    retry,
    saved_if_any,
    status_if_any,
)
from lab import ON_CLUSTER, Lab, without
from small_models import ring, rover_module, rover_ring
from stale_nodes import (
    begin_on_first_three,
    cut_power_after_a_save,
    extend,
    finished_at_1000,
    readable_record,
    record,
)
from verdict import promise


def test_stop_of_an_ended_run_does_not_spoil_a_later_resume(cli):
    lab = Lab(cli).start()
    for run in ("first", "second"):
        cli.run(cli.write(rover_ring(3)), run, 3000, "--rover", *ON_CLUSTER)
    before = readable_record(cli, "first", 3000)
    await_verified(cli, "first")
    attempt(cli, "stop", "first")

    lab.shut_down()
    resume = begin(cli, "resume", "first", "--ticks", 4000)
    time.sleep(4)  # the machines are slow to boot
    lab.start()
    finish(resume, 60)
    attempt(cli, "stop", "first")

    after = record(cli, "first", 3000)
    with promise():
        assert after == before


def test_resume_through_a_stopped_copy_keeps_a_live_runs_log(cli):
    Lab(cli).start()
    for run in ("first", "later"):
        cli("run", cli.write(rover_ring(3)), "--out", run, "--ticks", 1000, *ON_CLUSTER)
    before = cli.digest("first")
    shutil.copytree("first", "copy")
    attempt(cli, "stop", "copy")
    command = cli.start("resume", "first", "--ticks", 10000)
    cli.wait_for_saved("first", 2000)
    kill(command)

    attempt(cli, "resume", "copy", "--ticks", 10000, seconds=60)

    after = attempt(cli, "digest", "first", "--to", 1000)
    with promise():
        assert after.stdout == before, after.stderr


def test_resume_does_not_found_the_log_on_a_stale_end(cli):
    lab = Lab(cli, 4).start()
    cli(
        "run",
        cli.write(rover_module((0, 1), 64, 32)),
        "--out",
        "run",
        "--ticks",
        1000,
        "--rover",
        *ON_CLUSTER,
    )
    await_verified(cli, "run")
    (spare,) = lab.others(*lab.with_role("run", "input_log"))
    stale = [spare, 2 if spare in (0, 1) else 0]
    away, emptied = lab.others(*stale)
    lab.kill(*stale)
    extend(cli, 3000, *without(*stale))
    before = readable_record(cli, "run", 3000)

    lab.kill()
    lab.lose_disk(emptied)
    lab.start(*stale, emptied)
    attempt(cli, "resume", "run", "--ticks", 4000, seconds=60)
    lab.start(away)
    retry(cli, "verify", "run", seconds=20)

    after = record(cli, "run", 3000)
    with promise():
        assert after == before


def test_resume_does_not_let_an_old_disk_outvote_a_slow_machine(cli):
    lab = Lab(cli).start()
    cli.start("run", cli.write(rover_ring(3, 256)), "--out", "run", "--ticks", 60000, "--rover", *ON_CLUSTER)
    cli.wait_for_saved("run", 1500)
    lab.kill(2)
    lab.signal(signal.SIGSTOP, 0)
    shutil.copytree(lab.data(0), "backup")
    lab.signal(signal.SIGCONT, 0)
    end = cli.wait_for_saved("run", saved_if_any(cli, "run") + 4000)["saved_ticks"]
    cli.wait_for_saved("run", end + 100)  # so that the inputs before `end` are all in
    before = readable_record(cli, "run", end)

    lab.cut_power()
    lab.lose_disk(0)
    shutil.copytree("backup", lab.data(0))
    lab.start(0, 2)
    resume = begin(cli, "resume", "run", "--ticks", end + 3000)
    ends_within(20, resume)
    lab.start(1)
    if finish(resume, 60).returncode:
        attempt(cli, "resume", "run", "--ticks", end + 3000, seconds=120)

    after = record(cli, "run", end)
    with promise():
        assert after == before


def test_stop_does_not_trust_a_damaged_input_log(cli):
    lab = Lab(cli).start()
    cli.start("run", cli.write(rover_ring()), "--out", "run", "--ticks", ENDLESS, "--rover", *ON_CLUSTER)
    early = cli.wait_for_saved("run", 300)["saved_ticks"]
    lab.kill(1)
    saved = cli.wait_for_saved("run", early + 3000)["saved_ticks"]
    cli.wait_for_saved("run", saved + 100)
    before = readable_record(cli, "run", saved)
    lab.cut_power()
    flip_at_share(lab.input_log(2), 1 / 3)

    lab.start(1, 2)
    time.sleep(1)
    stop = attempt(cli, "stop", "run", seconds=120)
    lab.start(0)
    time.sleep(4)
    resume = attempt(cli, "resume", "run", "--ticks", max(saved, saved_if_any(cli, "run")) + 2000)

    after = record(cli, "run", saved)
    with promise():
        if stop.returncode == 0 and "n0" not in stop.stderr:
            assert int(re.search(r"tick (\d+)", stop.stderr)[1]) >= saved
        assert after == before
        assert resume.returncode == 0, resume.stderr


def test_stop_on_the_two_machines_left_keeps_saved_ticks_or_says_so(cli):
    lab = Lab(cli)
    for trial in range(4):
        run = f"run{trial}"
        seen, first = cut_power_after_a_save(lab, run)
        lab.relist(first, lab.others(first)[trial % 2])
        lab.start()
        stop = attempt(cli, "stop", run, seconds=120)
        saved = status_if_any(cli, run).get("saved_ticks")
        has_warned = len(stop.stderr.strip().splitlines()) != 1
        with promise():
            assert stop.returncode != 0 or has_warned or saved is None or saved >= seen
        lab.cut_power()
        lab.relist(0, 1, 2)
        for index in lab.listed:
            lab.lose_disk(index)


def test_a_local_run_resumes_after_an_interrupted_stop(cli):
    cli.start("run", cli.write(ring()), "--out", "crashed", "--ticks", ENDLESS, "--threads", 1)
    cli.wait_for_saved("crashed", 500)
    cli.end_all()
    shutil.rmtree("crashed/nodes/node1")
    end = cli.status("crashed")["saved_ticks"] + 700

    for rename in (3, 5, 1, 2, 4, 6):
        run = shutil.copytree("crashed", f"run{rename}")
        attempt(with_fault(cli, "rename", f"signal=INT:when={rename}", everywhere=False), "stop", run)
        resume = attempt(cli, "resume", run, "--ticks", end)
        if resume.returncode != 0:
            attempt(cli, "stop", run)
            attempt(cli, "resume", run, "--ticks", saved_if_any(cli, run))
            resume = attempt(cli, "resume", run, "--ticks", end)
        with promise():
            assert resume.returncode == 0, resume.stderr


def test_a_refused_resume_leaves_the_saved_mark_alone(cli):
    model = cli.write(ring())
    for trial in range(12):  # it takes blocks that are synced but not yet saved
        run = f"run{trial}"
        cli.start("run", model, "--out", run, "--ticks", ENDLESS, *QUICK)
        cli.wait_for_saved(run, 500)
        cli.end_all()
        before = cli.status(run)["saved_ticks"]
        resume = attempt(cli, "resume", run, "--ticks", before + 10)
        after = cli.status(run)["saved_ticks"]
        with promise():
            assert resume.returncode != 2 or after == before, resume.stderr


def test_an_emptied_member_does_not_pass_for_a_newcomer(cli):
    lab = Lab(cli, 4)
    begin_on_first_three(lab, ENDLESS)
    early = cli.wait_for_saved("run", 1500)["saved_ticks"]
    lab.kill(2)
    time.sleep(0.3)  # so that its seat goes to n3 while that is down
    lab.kill(3)
    saved = cli.wait_for_saved("run", early + 2000)["saved_ticks"]
    lab.cut_power()
    lab.start(1, 3)
    end = (saved_if_any(cli, "run") or saved) + 2500
    cli("resume", "run", "--ticks", end, *without(0, 2))
    await_verified(cli, "run")
    before = readable_record(cli, "run", end)

    lab.kill()
    lab.lose_disk(3)
    lab.start(0, 2, 3)
    resume = begin(cli, "resume", "run", "--ticks", end + 500)
    ends_within(30, resume)
    lab.start(1)
    finish(resume, 60)
    retry(cli, "verify", "run", seconds=15)

    after = record(cli, "run", end)
    with promise():
        assert after == before


def test_zeros_at_the_end_of_one_input_log_lose_no_step(cli):
    lab = Lab(cli).start()
    model = cli.write(rover_ring(3))
    cli.start("run", model, "--out", "run", "--ticks", 100_000, "--pace", "lockstep", *ON_CLUSTER)
    await_folder(cli, "run")
    robot = myelin.connect("run")
    for _ in range(50):
        robot.step(10, {"range": [1.5] * 32})
    lab.kill(2)
    time.sleep(1.5)
    for _ in range(50):
        robot.step(10, {"range": [2.5] * 32})
    saved = robot.saved()
    time.sleep(0.3)
    lab.cut_power()
    robot.close(flush=False)
    log = lab.input_log(1)
    log.write_bytes(log.read_bytes()[:-4096] + bytes(4096))

    lab.start(1, 2)
    time.sleep(1)
    resume = begin(cli, "resume", "run")
    ends_within(10, resume)
    lab.start(0)
    time.sleep(8)  # for n0 to be overruled, if it is going to be
    attempt(cli, "stop", "run", seconds=120)
    finish(resume, 20)
    retry(cli, "verify", "run", seconds=10)

    now = status_if_any(cli, "run").get("saved_ticks")
    logged = retry(cli, "export", "run", "inputs", "--to", saved, seconds=20).stdout.count("accepted,")
    with promise():
        assert now is None or now >= saved
        assert logged >= saved


def test_a_verified_run_resumes_without_one_machine_after_a_repair(cli):
    lab = finished_at_1000(cli, 3)
    cli("run", "model.toml", "--out", "other", "--ticks", 100, *ON_CLUSTER)
    lab.replace_disk(2)
    time.sleep(8)  # for the background repair
    await_verified(cli, "run")
    lab.kill(1)

    resume = attempt(cli, "resume", "run", "--ticks", 1500, *without(1))
    with promise():
        assert resume.returncode == 0, resume.stderr


def test_a_verified_local_run_survives_the_next_loss(cli):
    cli.start("run", cli.write(ring(3)), "--out", "run", "--ticks", ENDLESS, "--threads", 1)
    cli.wait_for_saved("run", 1500)
    cli.end_all()
    saved = cli.status("run")["saved_ticks"]
    (log,) = cli.folder.glob("run/nodes/node0/*/input-log/input.log")
    log.unlink()
    if attempt(cli, "verify", "run", "--rebuild").returncode != 0:
        return

    shutil.rmtree("run/nodes/node1")
    read = attempt(cli, "digest", "run")
    resume = attempt(cli, "resume", "run", "--ticks", saved + 1000)
    with promise():
        assert read.returncode == 0, read.stderr
        assert resume.returncode == 0, resume.stderr
