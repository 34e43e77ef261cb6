"""Runs whose input log some nodes know better than others."""

import hashlib
import shutil
import signal
import time

import myelin
from bad_disks import inject
from commands import ENDLESS, await_folder, await_verified, kill, retry, run_id, saved_if_any
from harness import wait_until
from lab import ON_CLUSTER, Lab, without
from small_models import rover_module, rover_ring


def begin_on_first_three(lab, ticks, homes=(0, 2)):
    """Starts the rover's `run` while only n0, n1 and n2 answer, which makes them the members."""
    cli = lab.myelin
    lab.start(0, 1, 2)
    model = cli.write(rover_module(homes))
    command = cli.start("run", model, "--out", "run", "--ticks", ticks, "--rover", *ON_CLUSTER)
    cli.wait_for_saved("run", 1)
    if others := lab.others(0, 1, 2):
        lab.start(*others)
    return command


def finished_at_1000(cli, size, homes=(0, 2)):
    """n0, n1 and n2 are the members. It begins afresh if one was held up and lost its seat to an outsider."""
    lab = Lab(cli, size)
    for _ in range(12):
        begin_on_first_three(lab, 1000, homes).wait()
        await_verified(cli, "run")
        time.sleep(1)  # for the nodes to store the end
        if size == 3 or wait_until(lambda: lab.with_role("run", "input_log"), "it has members") == [0, 1, 2]:
            return lab
        lab.cut_power()
        for folder in ("run", *map(lab.data, lab.listed)):
            shutil.rmtree(folder)
    raise AssertionError("the first three nodes never kept their seats")


def with_n2_written_off(cli):
    """Four nodes that are down. The outsider n3 has the log too, and "copy" is the run's folder as it is."""
    lab = Lab(cli, 4)
    # So the run does not know n3, and no leader can give it the seat before the repair has been there.
    lab.relist(0, 1, 2)
    begin_on_first_three(lab, 1000, homes=(0, 1)).wait()
    await_verified(cli, "run")
    lab.shut_down()
    lab.start(0, 1)
    cli("stop", "run", *without(2))
    lab.shut_down()
    lab.relist(0, 1, 3)
    lab.start()
    log = lab.data(3) / run_id(cli, "run") / "input-log" / "input.log"
    mark = b"\x91\xa2n2"  # ["n2"] in MessagePack
    wait_until(lambda: log.exists() and mark in log.read_bytes(), "n3 has written n2 off")
    shutil.copytree("run", "copy")
    lab.shut_down()
    return lab


def extend(cli, ticks, *options):
    cli("resume", "run", "--ticks", ticks, *options)
    await_verified(cli, "run")


def extend_and_lose(lab, index):
    """That node dies once the ended run is going again, so it is stale and has not been given up."""
    cli = lab.myelin
    saved = saved_if_any(cli, "run")
    command = cli.start("resume", "run", "--ticks", ENDLESS)
    cli.wait_for_saved("run", saved + 1)
    lab.kill(index)
    cli.wait_for_saved("run", saved_if_any(cli, "run") + 500)
    cli("stop", "run")
    command.process.wait()
    await_verified(cli, "run")


def record(cli, run, end):
    """Hashes of the spikes and the inputs before `end`, or why they cannot be read."""
    hashes = []
    for table in ("spikes", "inputs"):
        read = retry(cli, "export", run, table, "--to", end, seconds=20)
        if read.returncode != 0:
            return read.stderr
        hashes.append(hashlib.sha256(read.stdout.encode()).hexdigest())
    return hashes


def readable_record(cli, run, end):
    hashes = record(cli, run, end)
    assert isinstance(hashes, list), hashes
    return hashes


def cut_power_after_a_save(lab, run):
    """One node dies. The others lose power just after a robot has seen a save, which their slow disks
    have yet to mark as committed. Gives that saved mark, and the node that died first.
    """
    cli = lab.myelin
    lab.start()
    model = cli.write(rover_ring(2, 64, deadline=3, delay=8))
    command = cli.start("run", model, "--out", run, "--ticks", ENDLESS, "--pace", "lockstep", *ON_CLUSTER)
    await_folder(cli, run)
    robot = myelin.connect(run)
    robot.step(100, {"range": [1.0] * 32})
    first = lab.others(lab.leader(run))[0]
    lab.kill(first)
    time.sleep(1.5)
    robot.step(100, {"range": [1.0] * 32})
    for index, node in lab.nodes.items():
        log = lab.data(index) / run_id(cli, run) / "input-log" / "input.log"
        inject(cli, node, "write", "delay_enter=50ms", [log])
    for _ in range(2):
        robot.step(100, {"range": [2.0] * 32})
        seen = robot.saved()
    lab.signal(signal.SIGKILL)
    kill(command)
    robot.close(flush=False)
    lab.cut_power()
    return seen, first
