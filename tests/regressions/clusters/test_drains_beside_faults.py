"""Additions and drains lose nothing beside disks that are stale or damaged, or have just come back."""

from commands import ENDLESS, await_verified, begin, finish, retry
from harness import PATIENCE_S, wait_until
from lab import without
from models import cells
from small_models import pacemaker, placed
from test_drains import add
from test_shared_clusters import SharedLab, occupy, words
from verdict import promise


def run_with_a_worker(cli, ticks):
    """Zones leave n2 or n3 without a seat at the input log. That worker shares a module with n4."""
    lab = SharedLab(cli, 7).in_zones("aabbcac")
    lab.relist(*range(5))
    lab.start()
    population = cells("p", 8, "IF_curr_exp", i_offset=1.5)
    cli.write(placed("a", (2, 4), population) + placed("b", (3, 4), population))
    command = begin(cli, *words("run", ticks, "--nodes", 5))
    cli.wait_for_saved("run", 256)
    wait_until(lambda: lab.has_three_voters("run"), "all members vote")
    return lab, min({2, 3} - set(lab.with_role("run", "input_log"))), command


def drain_as_it_starts(lab, index):
    """The command is there before the repair."""
    command = begin(lab.myelin, "cluster", "drain", lab.file, f"n{index}")
    lab.start(index)
    return finish(command)


def remove_as_it_starts(lab, index):
    if drain_as_it_starts(lab, index).returncode != 0:
        again = retry(lab.myelin, "cluster", "drain", lab.file, f"n{index}", seconds=PATIENCE_S)
        assert again.returncode == 0, again
    lab.replace_disk(index)


def test_a_holder_of_a_halted_run_is_not_drained_though_it_has_just_restarted(cli):
    lab, worker, _ = run_with_a_worker(cli, ENDLESS)
    lab.cut_power()
    lab.start(*lab.others(worker))
    refusal = drain_as_it_starts(lab, worker)
    with promise():
        assert refusal.returncode == 1 and "is halted" in refusal.stderr


def test_the_last_copy_is_handed_over_though_its_disk_missed_a_founding(cli):
    lab, worker, _ = run_with_a_worker(cli, ENDLESS)
    spikes = cli.export("run", "spikes", "--to", 256)
    lab.cut_power()
    lab.lose_disk(4)
    lab.start(*lab.others(worker, 4))
    cli("stop", "run", *without(4))
    lab.start(4)
    remove_as_it_starts(lab, worker)
    with promise():
        assert cli.export("run", "spikes", "--to", 256) == spikes


def test_the_last_copy_is_handed_over_though_its_disk_lost_the_setup(cli):
    lab, worker, command = run_with_a_worker(cli, 2000)
    command.wait()
    await_verified(cli, "run")
    digest = cli.digest("run")
    lab.shut_down()
    lab.lose_disk(4)
    (setup,) = lab.data(worker).glob("*/setup")
    setup.write_bytes(bytes(40))
    lab.start(*lab.others(worker))
    remove_as_it_starts(lab, worker)
    with promise():
        assert cli.digest("run") == digest


def test_a_member_whose_setup_is_from_before_an_addition_is_mended(cli):
    lab = SharedLab(cli, 4)
    lab.relist(0, 1, 2)
    lab.start()
    cli.write(pacemaker())
    occupy(cli, "run")
    (setup,) = lab.data(0).glob("*/setup")
    old = setup.read_bytes()
    add(lab, 3)
    cli.wait_for_saved("run", cli.status("run")["tick"] + 1100)  # by then the input log has the usage of n3
    cli("stop", "run")
    await_verified(cli, "run")
    lab.shut_down()
    setup.write_bytes(old)
    lab.start()
    with promise():
        node = lab.nodes[0].process
        wait_until(lambda: setup.read_bytes() != old or node.poll() is not None, "the setup is mended")
        assert node.poll() is None
        cli("resume", "run", "--ticks", cli.status("run")["saved_ticks"] + 100)
        await_verified(cli, "run")


def test_a_halted_run_is_read_from_a_holder_that_has_been_in_another_run(cli):
    lab, worker, _ = run_with_a_worker(cli, ENDLESS)
    cli.wait_for_saved("run", 9000)  # so the first ticks are only in a chunk
    spikes = cli.export("run", "spikes", "--to", 9000)
    lab.cut_power()
    lab.lose_disk(4)
    lab.relist(*range(7))
    lab.start(worker, 5, 6)
    cli(*words("other", 64, model=cli.write(pacemaker(), "other.toml")))
    lab.start(*lab.others(worker, 5, 6))
    wait_until(lambda: lab.has_three_voters("run"), "the halted run has a leader")
    with promise():
        assert cli.export("run", "spikes").startswith(spikes)
