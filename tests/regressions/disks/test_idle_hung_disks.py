"""A disk may hang while its node has nothing to write. That is no worse than a dead node, and no loss."""

import signal

import pytest
from bad_disks import SYNCS, inject
from commands import ENDLESS, attempt, await_verified, begin, finish, run_id, saved_if_any, within
from harness import PATIENCE_S, wait_until
from lab import ON_CLUSTER, Lab
from models import cells
from small_models import placed
from verdict import promise


def hang_disk(lab, index):
    return inject(lab.myelin, lab.nodes[index], f"getdents64,pread64,{SYNCS}", "delay_enter=1000s")


def with_an_earlier_run(cli, size):
    """Nodes 2k and 2k + 1 hold its module k, and the nodes have left it for another."""
    lab = Lab(cli, size).start()
    source = cells("p", 16, "SpikeSourcePoisson")
    model = cli.write("".join(placed(f"m{k}", (2 * k, 2 * k + 1), source) for k in range(size // 2)))
    for run in ("run", "later"):
        cli.run(model, run, 5000, *ON_CLUSTER)
        await_verified(cli, run)
    return lab


def with_the_record(lab, module):
    chunks = f"{run_id(lab.myelin, 'run')}/record/{module}/*/[0-9]*"
    return {index for index in lab.listed if any(lab.data(index).glob(chunks))}


def test_the_repair_and_commands_do_without_an_idle_node_whose_disk_hangs(cli):
    lab = with_an_earlier_run(cli, 4)
    hang_disk(lab, 0)  # which also coordinates the repair
    with promise():
        assert within(PATIENCE_S, lambda: len(with_the_record(lab, 0) - {0}) >= 2)
        assert "not counted: n0" in attempt(cli, "cluster", "runs", lab.file).stderr
    await_verified(cli, "run")


def test_a_hung_read_of_an_earlier_run_leaves_the_node_in_the_live_one(cli):
    lab = with_an_earlier_run(cli, 3)
    chunks = list(lab.data(0).glob(f"{run_id(cli, 'run')}/record/0/*/[0-9]*"))
    cli.start("run", "run/model.toml", "--out", "live", "--ticks", ENDLESS, *ON_CLUSTER)
    cli.wait_for_saved("live", 1)
    inject(cli, lab.nodes[0], "pread64", "delay_enter=1000s", chunks)
    wait_until(lambda: "not counted: n0" in attempt(cli, "cluster", "runs", lab.file).stderr, "it is noticed")
    lab.kill(2)
    goal = cli.status("live")["saved_ticks"] + 3000
    with promise():
        assert within(PATIENCE_S, lambda: saved_if_any(cli, "live") > goal)


@pytest.mark.parametrize("fault", ["away", "stalled"])
def test_a_wait_for_a_hung_disk_ends_when_another_node_is_well_again(cli, fault):
    lab = with_an_earlier_run(cli, 3)
    if fault == "away":
        lab.kill(1)
    else:
        stall = hang_disk(lab, 1)
    hang_disk(lab, 0)
    runs = begin(cli, "cluster", "runs", lab.file)
    runs.wait_for("waiting for disks that do not answer: n0")
    if fault == "away":
        lab.start(1)
    else:
        stall.signal(signal.SIGKILL)
    with promise():
        assert "not counted: n0" in finish(runs).stderr


def test_verify_waits_for_a_stalled_holder_and_the_stalled_copy_that_the_repair_made(cli):
    lab = with_an_earlier_run(cli, 8)
    members = wait_until(lambda: lab.with_role("run", "input_log"), "the members are known")
    module = min(set(range(4)) - {member // 2 for member in members})
    dead, holder = 2 * module, 2 * module + 1
    lab.kill(dead)
    copies = wait_until(lambda: with_the_record(lab, module) - {dead, holder}, "the repair has made a copy")
    await_verified(cli, "run")
    faults = [hang_disk(lab, index) for index in (holder, min(copies))]

    command = begin(cli, "verify", "run")
    wait_until(lambda: command.stderr() or command.process.poll() is not None, "it waits or ends")
    for fault in faults:
        fault.signal(signal.SIGKILL)
    verify = finish(command)
    with promise():
        assert verify.returncode == 0, verify
        assert "waiting for disks that do not answer" in verify.stderr
