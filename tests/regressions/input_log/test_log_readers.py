"""Readers give the whole record or fail, whichever nodes answer."""

import json
import os
import shutil
import signal
import time
from pathlib import Path

import myelin
from bad_disks import flip_at_share, with_fault
from commands import (
    ENDLESS,
    QUICK,
    attempt,
    await_verified,
    begin,
    finish,
    in_background,
    retry,
    saved_if_any,
    status_if_any,
)
from harness import PATIENCE_S, wait_until
from lab import ON_CLUSTER, Lab, without
from models import cells
from robots import LOCKSTEP, spike_count
from small_models import pacemaker, placed, poisson_module, ring, touch
from stale_nodes import cut_power_after_a_save, extend, finished_at_1000
from verdict import promise


def rows_in(text):
    return text.count("\n") - 1


def expect_whole_or_refused(cli, run, spikes, ticks):
    """Of `export`, `status` and `gather`. The first two may also warn."""
    commands = [("export", run, "spikes"), ("status", run, "--json"), ("gather", run, "--out", "gathered")]
    export, status, gather = [finish(command, 90) for command in [begin(cli, *words) for words in commands]]
    gathered = saved_if_any(cli, "gathered") if gather.returncode == 0 else None
    with promise():
        if export.returncode == 0 and not export.stderr:
            assert rows_in(export.stdout) == rows_in(spikes)
            assert export.stdout == spikes
        if status.returncode == 0 and not status.stderr:
            told = json.loads(status.stdout)
            assert told["phase"] != "finished" or told["saved_ticks"] >= ticks
        assert gathered in (None, ticks)


def expect_gathered_or_refused(cli, run):
    whole = retry(cli, "digest", run)
    assert whole.returncode == 0, whole.stderr
    if attempt(cli, "gather", run, "--out", "gathered").returncode in (1, 2):
        return
    read = attempt(cli, "digest", "gathered")
    with promise():
        assert read.stdout == whole.stdout, read.stderr


def test_the_repair_does_not_turn_a_stale_end_into_the_whole_run(cli):
    lab = Lab(cli).start()
    cli.run(cli.write(pacemaker()), "run", 2000, *ON_CLUSTER)
    await_verified(cli, "run")
    stale, emptied = lab.holders("run")
    lab.kill(stale)
    extend(cli, 4000, *without(stale))
    whole = cli.export("run", "spikes")

    lab.kill()
    lab.lose_disk(emptied)
    lab.start(stale, emptied)
    time.sleep(12)  # for the background repair

    read = attempt(cli, "export", "run", "spikes", seconds=40)
    verify = attempt(cli, "verify", "run")
    with promise():
        if read.returncode == 0:
            assert rows_in(read.stdout) == rows_in(whole)
            assert read.stdout == whole
        assert verify.returncode != 0 or "4000" in verify.stdout


def test_a_power_cut_does_not_shorten_the_record(cli):
    lab = Lab(cli)
    for trial in range(4):
        run = f"run{trial}"
        seen, first = cut_power_after_a_save(lab, run)
        for other in lab.others(first):
            lab.start(first, other)
            read = attempt(cli, "export", run, "actuators", seconds=120)
            told = attempt(cli, "export", run, "actuators", *without(*lab.others(first, other)))
            lab.kill()
            with promise():
                assert told.returncode == 0 and rows_in(told.stdout) >= seen, told.stderr
                assert read.returncode != 0 or rows_in(read.stdout) >= seen
        for index in lab.listed:
            lab.lose_disk(index)


def test_a_crashed_run_reads_no_shorter_without_one_data_folder(cli):
    model = cli.write(ring())
    for _ in range(25):  # it takes a crash between a save's second sync and the next write
        cli.start("run", model, "--out", "run", "--ticks", ENDLESS, *QUICK)
        cli.wait_for_saved("run", 500)
        for pid in cli.processes():
            os.kill(pid, signal.SIGSTOP)  # at once, as in a power cut
        cli.end_all()
        whole = rows_in(cli.export("run", "actuators"))
        for folder in list(Path("run/nodes").iterdir()):
            folder.rename("away")
            read = cli("export", "run", "actuators", status=None)
            Path("away").rename(folder)
            with promise():
                assert read.returncode != 0 or rows_in(read.stdout) >= whole
        shutil.rmtree("run")


def test_a_follower_goes_on_or_fails_when_all_nodes_restart(cli):
    ticks = 25000
    lab = Lab(cli).start()
    model = poisson_module("clock", 1, 1000.0) + "".join(poisson_module(name, 20000, 40.0) for name in "abc")
    command = cli.start("run", cli.write(model), "--out", "run", "--ticks", ticks, *ON_CLUSTER)
    cli.wait_for_saved("run", 1)
    follower = begin(cli, "export", "run", "spikes", "--module", "clock", "--follow")
    for saved in range(3000, ticks - 4000, 3000):
        cli.wait_for_saved("run", saved)
        if follower.process.poll() is not None:
            break
        lab.kill()
        time.sleep(0.3)
        lab.start()

    followed = finish(follower)
    with promise():
        assert followed.returncode is not None
        assert followed.returncode != 0 or rows_in(followed.stdout) == ticks
    command.wait()


def test_a_follower_does_not_believe_one_node_that_the_run_is_over(cli, wired):
    lab = wired(3).start()
    model = cli.write(placed("clock", (0, 1), cells("p", 1, "SpikeSourcePoisson", rate=1000.0)))
    with lab.network.on("robot"):
        command = cli.start("run", model, "--out", "run", "--ticks", 16000, *ON_CLUSTER)
    cli.wait_for_saved("run", 1)
    follower = begin(cli, "export", "run", "spikes", "--follow")
    cli.wait_for_saved("run", 3000)

    lab.network.cut(["desk"], [1, 2])
    time.sleep(0.5)  # so that n0 knows all that the follower does
    lab.network.cut([0], ["robot", 1, 2])
    attempt(cli, "stop", "run", seconds=60)
    command.process.wait(PATIENCE_S)
    lab.network.heal()

    followed = finish(follower)
    wait_until(lambda: status_if_any(cli, "run").get("phase") == "finished", "the run has finished")
    saved = cli.status("run")["saved_ticks"]
    with promise():
        assert followed.returncode is not None
        assert followed.returncode != 0 or rows_in(followed.stdout) == saved


def test_a_gather_through_a_copied_folder_can_be_read(cli):
    lab = Lab(cli, 4)
    lab.relist(0, 1, 2)
    lab.start()
    cli.run(cli.write(ring(3)), "first", 3000, *ON_CLUSTER)
    shutil.copytree("first", "second")
    lab.shut_down()
    lab.relist(0, 1, 3)
    lab.start()
    cli("resume", "first", "--ticks", 6000)
    attempt(cli, "stop", "second")

    expect_gathered_or_refused(cli, "second")


def test_a_stop_that_reaches_only_a_stale_node_does_not_spoil_gather(cli):
    lab = Lab(cli, 4)
    lab.relist(0, 1, 2)
    lab.start()
    cli.run(cli.write(ring(3)), "run", 1000, *ON_CLUSTER)
    lab.shut_down()
    lab.relist(0, 1, 2, 3)
    lab.start(0, 1, 3)
    cli("resume", "run", "--ticks", 3000, *without(2))
    lab.shut_down()
    lab.start(2)
    attempt(cli, "stop", "run", seconds=120)
    lab.start(0, 1, 3)
    time.sleep(2)

    expect_gathered_or_refused(cli, "run")


def test_the_saved_mark_is_never_behind_a_reader():
    model = myelin.Model(seed=1)
    clock = model.module("m", nodes=["node1", "node2"])
    clock.population("cells", 10, "SpikeSourcePoisson", params={"rate": 100})
    with myelin.start(model, "run", 8000, threads=1, link_delay=5) as job, job.connect() as run:
        marks = [(run.saved(), batch.stop) for batch in run.spikes()]
    assert marks
    with promise():
        assert [(saved, read) for saved, read in marks if saved < read] == []


def test_retiring_a_dead_machine_does_not_let_stale_nodes_vouch(cli):
    lab = finished_at_1000(cli, 4)
    lab.kill(2, 3)
    extend(cli, 3000, *without(2, 3))
    spikes = cli.export("run", "spikes")

    lab.kill()
    lab.lose_disk(1)
    lab.relist(0, 2, 3)
    lab.start(2, 3)

    expect_whole_or_refused(cli, "run", spikes, 3000)


def test_a_former_member_does_not_vouch_for_a_stale_end(cli):
    lab = finished_at_1000(cli, 4)
    lab.kill(2)
    extend(cli, 3500, *without(2))
    lab.kill(0)
    extend(cli, 5000, *without(0, 2))
    spikes = cli.export("run", "spikes")

    lab.kill()
    lab.start(0, 2)
    time.sleep(10)  # for the background repair

    expect_whole_or_refused(cli, "run", spikes, 5000)


def test_an_older_copy_of_the_folder_does_not_believe_stale_nodes(cli):
    lab = finished_at_1000(cli, 5)
    shutil.copytree("run", "copy")
    lab.kill(2, 3, 4)
    extend(cli, 3000, *without(2, 3, 4))
    spikes = cli.export("run", "spikes")

    lab.kill()
    lab.start(2, 3, 4)

    expect_whole_or_refused(cli, "copy", spikes, 3000)
    verify = retry(cli, "verify", "copy", seconds=15)
    with promise():
        assert verify.returncode != 0 or "3000" in verify.stdout


def test_an_old_outcome_does_not_vouch_for_a_damaged_log(cli):
    lab = finished_at_1000(cli, 3)
    lab.kill(2)
    cli.start("resume", "run", "--ticks", 60000, *without(2))
    saved = cli.wait_for_saved("run", 3500)["saved_ticks"]
    spikes = cli.export("run", "spikes", "--to", saved)
    lab.cut_power()
    flip_at_share(lab.input_log(0), 2 / 3)
    lab.start(0, 2)

    read = attempt(cli, "export", "run", "spikes", seconds=120)
    with promise():
        if read.returncode == 0 and not read.stderr:
            assert rows_in(read.stdout) >= rows_in(spikes)
            assert read.stdout.startswith(spikes)


def test_a_machine_that_is_listed_again_does_not_outvote_a_resume(cli):
    lab = finished_at_1000(cli, 5, homes=(1, 2))
    lab.kill()
    lab.relist(0, 1, 3, 4)
    lab.start(1, 3, 4)
    cli("resume", "run", "--ticks", 3000, *without(0))
    await_verified(cli, "run")
    spikes = cli.export("run", "spikes")

    lab.kill()
    lab.relist(0, 1, 2, 3, 4)
    lab.start(0, 2)

    expect_whole_or_refused(cli, "run", spikes, 3000)


def test_a_lagging_follower_waits_for_nodes_that_are_starting(cli):
    lab = Lab(cli).start()
    model = cli.write("".join(poisson_module(name, 20000, 40.0) for name in "abc"))
    cli.start("run", model, "--out", "run", "--ticks", ENDLESS, *ON_CLUSTER)
    cli.wait_for_saved("run", 3000)
    run = myelin.connect("run")
    stream = run.spikes("a")
    next(stream)
    goal = cli.status("run")["saved_ticks"] + 500
    lab.kill()

    following = in_background(lambda: any(batch.stop > goal for batch in stream))
    time.sleep(15.3)
    for index in lab.listed:  # each takes 15 s more to read its disk, as with a large model
        newest = max(lab.data(index).glob("*/module-log/*"))
        lab.launch(index, with_fault(cli, "pread64", "delay_enter=15s:when=1", [newest]))

    with promise(myelin.RunError):
        assert following.result(PATIENCE_S)
    run.close(flush=False)


def test_a_new_fork_is_not_behind_its_fork_point(cli):
    with myelin.start(cli.write(touch()), "parent", 5000, **LOCKSTEP) as job, job.connect() as run:
        run.step(5000, {"touch": [1] * 4})
    for trial, at in enumerate([1000, 4500, 5000] * 2):
        with myelin.connect("parent") as parent:
            inherited = spike_count(parent, stop=at)
        with myelin.start_fork("parent", f"fork{trial}", at, 6000, **LOCKSTEP) as job, job.connect() as fork:
            try:
                got, due = (fork.saved(), at) if trial < 3 else (spike_count(fork, follow=False), inherited)
            except myelin.RunError:
                continue
            with promise():
                assert got >= due


# It takes a power cut before either member has marked the last save as committed.
def test_a_halted_run_that_no_node_takes_part_in_is_read_with_every_machine_back(cli):
    lab = Lab(cli)
    seen, _ = cut_power_after_a_save(lab, "run")
    for index in lab.listed:
        (lab.data(index) / "current").unlink()  # so that they elect no leader
    lab.start()
    read = retry(cli, "export", "run", "actuators", seconds=10)
    assert read.returncode == 0 or "may have been committed" in read.stderr, read.stderr
    with promise():
        assert read.returncode == 0, read.stderr
        assert rows_in(read.stdout) >= seen
