"""Nothing shows that a disk is old, so going on takes every member of the input log."""

import shlex
import shutil
from pathlib import Path

import myelin
import pytest
from commands import await_folder, await_verified, kill
from harness import wait_until
from lab import ON_CLUSTER, Lab
from small_models import rover_ring
from stale_nodes import finished_at_1000

HIDDEN = shutil.ignore_patterns(".*")


def step_to(end, value):
    with myelin.connect("run") as robot:
        robot.step(end - robot.tick(), {"range": [value] * 32})
        assert robot.saved() == end


def start_in_lock_step(cli, *options):
    model = cli.write(rover_ring(2, 32))
    command = cli.start("run", model, "--out", "run", "--ticks", 2000, "--pace", "lockstep", *options)
    await_folder(cli, "run")
    return command


def test_an_old_image_and_a_stale_member_take_no_tick_back(cli):
    lab = Lab(cli).start()
    command = start_in_lock_step(cli, *ON_CLUSTER)
    step_to(500, 1.0)
    kill(command)
    lab.kill(2)
    shutil.copytree(lab.data(0), "image", ignore=HIDDEN)
    step_to(1000, 2.0)
    whole, start = cli.digest("run"), cli("digest", "run", "--to", 400).stdout
    lab.cut_power()
    lab.lose_disk(0)
    shutil.move("image", lab.data(0))
    lab.start(0, 2)

    reader = cli.start("digest", "run")
    for verb in ("resume", "stop"):
        refusal = cli(verb, "run", status=1).stderr
        assert f"`myelin {verb} {Path('run').resolve()} --without n1`" in refusal
        assert "counts as the one disk that the run may lose" in refusal
    assert reader.process.wait() == 1
    assert "`--without n1`" in reader.stderr()
    assert cli("digest", "run", "--to", 400).stdout == start

    lab.start(1)
    assert cli.digest("run") == whole
    assert "stopped at saved tick 1000" in cli("stop", "run").stderr
    await_verified(cli, "run")
    assert cli.digest("run") == whole


def test_a_halted_run_is_read_without_a_member_on_the_operators_word(cli):
    lab = Lab(cli).start()
    start_in_lock_step(cli, *ON_CLUSTER)
    step_to(500, 1.0)
    digest, inputs = cli.digest("run"), cli.export("run", "inputs")
    lab.cut_power()
    lab.start(0, 2)
    assert cli("digest", "run", "--without", "n1").stdout == digest
    assert cli.export("run", "inputs", "--without", "n1") == inputs
    with myelin.connect("run", without="n1") as run:
        assert run.digest() == digest.strip()


def test_a_member_that_was_replaced_after_the_end_hears_of_the_resume(cli):
    lab = finished_at_1000(cli, 4)
    shutil.copytree("run", "older")
    shutil.copytree(lab.data(0), "image", ignore=HIDDEN)
    lab.kill(2)
    wait_until(lambda: 3 in lab.with_role("run", "input_log"), "n3 has the seat")
    assert "--without n2" in cli("resume", "run", "--ticks", 1500, status=1).stderr
    lab.start(2)
    cli("resume", "run", "--ticks", 1500)
    whole = cli.digest("run")
    lab.cut_power()
    lab.lose_disk(0)
    shutil.move("image", lab.data(0))
    lab.start(0, 2)
    read = cli("digest", "older", status=None)
    assert read.returncode == 1 or read.stdout == whole


@pytest.mark.usefixtures("ordinary_user")
def test_a_local_run_follows_the_same_rule(cli):
    start_in_lock_step(cli)
    step_to(500, 1.0)
    digest = cli.digest("run")
    cli.end_all()
    run = Path("run").rename("Ada's run")
    (run / "nodes/node1").chmod(0)
    try:
        assert "--without node1" in cli("digest", run, status=1).stderr
        assert cli("digest", run, "--without", "node1").stdout == digest
        assert "--without node1" in cli("resume", run, status=1).stderr
        cli(*shlex.split(cli("stop", run, status=1).stderr.split("`")[-2])[1:])
        assert cli.digest(run) == digest
    finally:
        (run / "nodes/node1").chmod(0o700)
