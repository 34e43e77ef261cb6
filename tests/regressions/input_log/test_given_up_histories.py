"""A machine that was given up comes back, with ticks and samples that are no longer the run's."""

import myelin
import pytest
from bad_disks import flip_at_share
from commands import attempt, await_folder, await_verified, retry, run_id, status_if_any
from harness import PATIENCE_S, wait_until
from lab import ON_CLUSTER, Lab, without
from small_models import rover_module
from verdict import promise


def step_to(command, end, value):
    with myelin.connect("run") as robot:
        while (left := end - robot.tick()) > 0:
            robot.step(min(left, 500), {"range": [value] * 4})
    command.wait()


def verified_at_1000(cli, size, homes):
    """n0, n1 and n2 are the members."""
    lab = Lab(cli, size)
    lab.start(0, 1, 2)
    model = cli.write(rover_module(homes))
    command = cli.start("run", model, "--out", "run", "--ticks", 1000, "--pace", "lockstep", *ON_CLUSTER)
    await_folder(cli, "run")
    if others := lab.others(0, 1, 2):
        lab.start(*others)
    wait_until(lambda: all(list(lab.data(index).glob("*/setup")) for index in lab.listed), "all have the run")
    step_to(command, 1000, 1.0)
    await_verified(cli, "run")
    return lab


def extend(cli, end, value, *options):
    command = cli.start("resume", "run", "--ticks", end, *options)
    wait_until(lambda: status_if_any(cli, "run").get("phase") == "running", "it has resumed")
    step_to(command, end, value)


def go_on_without_what_n0_has(lab):
    cli = lab.myelin
    command = cli.start("resume", "run", "--ticks", 3000)
    wait_until(lambda: status_if_any(cli, "run").get("phase") == "running", "it has resumed")
    lab.kill(*lab.others(0, 1))
    step_to(command, 3000, 9.0)
    lab.cut_power()
    lab.lose_disk(1)
    lab.start(*lab.others(0))
    cli("stop", "run", *without(0))
    extend(cli, 2000, 2.0, *without(0))


def test_a_given_up_machine_alone_gives_none_of_its_later_ticks(cli):
    lab = verified_at_1000(cli, 3, (0, 2))
    go_on_without_what_n0_has(lab)
    shared = cli("digest", "run", "--to", 500).stdout
    lab.cut_power()
    lab.start(0)
    with promise():
        assert attempt(cli, "digest", "run", "--to", 2000).returncode == 1
    assert cli("digest", "run", "--to", 500).stdout == shared


def test_the_old_log_of_a_given_up_machine_does_not_count_as_the_runs(cli):
    lab = verified_at_1000(cli, 4, (1, 2))
    go_on_without_what_n0_has(lab)
    cli("run", "run/model.toml", "--out", "next", "--ticks", 100, *ON_CLUSTER)
    lab.start(0)
    wait_until(lambda: list(lab.data(0).glob(f"{run_id(cli, 'run')}/given-up/*")), "n0 knows of the founding")
    with promise():
        assert retry(cli, "verify", "run", seconds=PATIENCE_S).returncode == 0


def test_a_connection_from_before_the_founding_reads_no_tick_that_was_given_up(cli):
    lab = verified_at_1000(cli, 3, (0, 2))
    with myelin.connect("run") as kept:
        go_on_without_what_n0_has(lab)
        lab.cut_power()
        lab.start(0)
        with promise(), pytest.raises(myelin.RunError):
            list(kept.spikes(stop=2000, follow=False))


@pytest.mark.parametrize("damaged_setup", [False, True])
def test_a_history_that_the_last_founding_does_not_descend_from_is_given_up(cli, damaged_setup):
    first, second = (0, 1, 3), (2, 4, 5)
    lab = verified_at_1000(cli, 6, (2, 0))
    lab.kill(*second)
    extend(cli, 9000, 9.0, *without(*second))
    for present, absent, end, value in ((second, first, 5000, 2.0), (first, second, 9500, 9.0)):
        lab.cut_power()
        lab.start(*present)
        cli("stop", "run", *without(*absent))
        extend(cli, end, value, *without(*absent))
    digest = cli.digest("run")
    if damaged_setup:
        flip_at_share(lab.data(2) / run_id(cli, "run") / "setup", 0.5)
    lab.start(*second)
    with promise():
        assert cli.digest("run") == digest
        assert retry(cli, "verify", "run", seconds=PATIENCE_S).returncode == 0
        assert cli.digest("run") == digest
