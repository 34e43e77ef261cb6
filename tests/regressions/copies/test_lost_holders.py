"""Both holders of a module are lost, and the command recomputes it from the input log."""

import ctypes
import shutil
import signal

import myelin
import pytest
from commands import ENDLESS, QUICK, await_verified
from harness import wait_until
from lab import ON_CLUSTER, Lab, without
from models import cells, listed, projection, stimulus
from small_models import paged_learner, placed, ring, sensor

UNPACED = ("--pace", "off", *ON_CLUSTER)


def loop(homes, recorded=True):
    """Modules a and b, on those nodes, feed each other and c, which feeds a."""
    text = "seed = 1\n"
    for name, nodes in (("a", homes), ("b", homes), ("c", (0, 1))):
        text += placed(name, nodes, cells("p", 32, "IF_curr_exp", cm=0.25))
        text += "" if recorded or name != "c" else "record = false\n"
        text += stimulus(name, poisson={"rate": 2400.0, "weight": 0.02})
    for source, target in ("ab", "ba", "bc", "ca"):
        text += projection(source, target, {"fixed_outdegree": 8}, 0.05, {"uniform": [20, 30]})
    return text + listed("c", "a", [[0, 1, 0.5, 20], [2, 3, 0.5, 25]])


def assert_as_if_nothing_was_lost(cli, run="run"):
    await_verified(cli, run)
    cli("replay", run, "--out", "again")
    assert cli.digest(run) == cli.digest("again")


def finish(cli, command, lost_at):
    command.wait_for("recomputed module")
    cli.wait_for_saved("run", lost_at + 500)
    cli("stop", "run")
    assert "failed with" not in command.wait(1)
    assert_as_if_nothing_was_lost(cli)


def keep_a_quorum_without(lab, one, other):
    if {one, other} <= set(lab.with_role("run", "input_log")):
        holders = lab.holders("run")
        lab.kill(one)
        wait_until(lambda: "joins the input log" in lab.myelin.export("run", "events"), "its seat is taken")
        lab.start(one)
        wait_until(lambda: lab.holders("run") == holders, "its modules are back")
    wait_until(lambda: lab.has_three_voters("run"), "the input log is whole")


@pytest.mark.parametrize("come_back_empty", [False, True])
def test_a_live_run_goes_on_without_both_holders(cli, come_back_empty):
    lab = Lab(cli, 5).start()
    cli.write(loop((3, 4), recorded=come_back_empty) + sensor("s", "a", channels=2))
    options = ("--pace", "lockstep", "--snapshot-at", 1000, *ON_CLUSTER)
    command = cli.start("run", "model.toml", "--out", "run", "--ticks", ENDLESS, *options)
    cli.wait_for_saved("run", 0)
    keep_a_quorum_without(lab, 3, 4)
    with myelin.connect("run") as run:
        for step in range(9):
            run.step(1001, {"s": [step / 10, 0.1]})
        cli.wait_for_saved("run", 9009)
        before = cli.digest("run")
        lab.kill(3, 4)
        for index in (3, 4) if come_back_empty else ():
            lab.lose_disk(index)
            lab.start(index)
        run.step(1000, {"s": [0.3, 0.2]})
    finish(cli, command, 9009)
    assert cli("digest", "run", "--to", 9009).stdout == before
    assert "snapshot" not in cli("verify", "run").stdout
    assert (
        "recomputing" not in cli("fork", "run", "--at", 1000, "--ticks", 1100, "--out", "fork", *QUICK).stderr
    )


def test_the_parts_of_a_module_that_learns_are_recomputed(cli):
    lab = Lab(cli, 5).start()
    cli.write(paged_learner(outdegree=600, rate=0.5, nodes=["n3", "n4"]))
    options = ("--split", 2, "--snapshot-at", 5000)
    cli("run", "model.toml", "--out", "run", "--ticks", 9001, *options, *UNPACED)
    cli("fork", "run", "--at", 9001, "--ticks", 9500, "--out", "whole", *QUICK)
    assert any(lab.data(3).glob("*/pages/*")) and len(list(lab.data(3).glob("*/record/[01]"))) == 2
    lab.kill(3, 4)
    lab.relist(0, 1, 2)
    assert "recomputed modules" in cli("resume", "run", "--ticks", 9500, *without(3, 4)).stderr
    await_verified(cli, "run")
    assert cli.digest("run") == cli.digest("whole")
    assert cli.export("run", "synapses") == cli.export("whole", "synapses")


def test_the_record_of_a_finished_fork_is_recomputed_without_its_parent(cli):
    lab = Lab(cli, 5).start()
    cli("run", cli.write(loop((3, 4))), "--out", "parent", "--ticks", 5000, *UNPACED)
    cli("fork", "parent", "--at", 4500, "--ticks", 9001, "--seed", 7, "--out", "run", *UNPACED)
    cli("delete", "parent", "--yes")
    digest = cli.digest("run")
    lab.kill(3, 4)
    lab.retire(3, 4)
    assert "recomputed modules a, b" in cli("resume", "run").stderr
    await_verified(cli, "run")
    assert cli.digest("run") == digest


def local_run_without_holders(cli, model, modules="0"):
    cli("run", cli.write(model), "--out", "run", "--ticks", 5000, "--nodes", 5, *QUICK)
    digest = cli.digest("run")
    for record in list(cli.folder.glob(f"run/nodes/*/*/record/{modules}")):
        shutil.rmtree(record)
        shutil.rmtree(record.parents[1] / "module-log", ignore_errors=True)
    return digest


def test_a_local_run_is_recomputed_and_extended(cli):
    digest = local_run_without_holders(cli, ring(2, 32))
    assert "recomputed module" in cli("resume", "run", "--ticks", 6000).stderr
    assert cli("digest", "run", "--to", 5000).stdout == digest
    cli("verify", "run", "--rebuild")
    assert_as_if_nothing_was_lost(cli)


def test_a_recomputing_says_what_it_did_if_its_first_chunk_was_all_that_was_lacking(cli):
    def copies():
        return list(cli.folder.glob("run/nodes/*/*/record/0/0000/00000000"))

    cli("run", cli.write(ring(2, 1500)), "--out", "run", "--ticks", 60_000, *QUICK)
    digest = cli.digest("run")
    for chunk in copies():
        chunk.unlink()
    command = cli.start("resume", "run")
    wait_until(copies, "the chunk is stored")
    command.signal(signal.SIGSTOP)
    wait_until(lambda: len(copies()) >= 2, "the holders have it")
    command.signal(signal.SIGCONT)
    assert "recomputed module m0" in command.wait()
    assert cli.digest("run") == digest


def change_seed(setup, old, new):
    """In the file's only record, whose hash is set to match. See docs/internals/formats.md."""
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    xxh3.restype = ctypes.c_uint64
    file = setup.read_bytes()
    record = file[32:].replace(old.to_bytes(4, "big"), new.to_bytes(4, "big"))
    setup.write_bytes(file[:24] + xxh3(record, ctypes.c_size_t(len(record))).to_bytes(8, "little") + record)


def test_ticks_that_differ_from_the_saved_digests_are_not_stored(cli):
    local_run_without_holders(cli, ring(2, 32).replace("seed = 1", "seed = 305419896"), "[01]")
    for setup in [*cli.folder.glob("run/setup*"), *cli.folder.glob("run/nodes/*/*/setup")]:
        change_seed(setup, 305419896, 305419897)
    cli.start("resume", "run", "--ticks", 6000).wait_for("differs from its saved digests")
    assert not any(cli.folder.glob("run/nodes/*/*/record/0/*/*"))
    assert not any(cli.folder.glob("run/nodes/*/*/module-log/kept-*"))


@pytest.mark.parametrize(
    ("lists", "news"),
    [
        pytest.param("", "the nodes have found or recomputed module m", id="by_the_nodes"),
        # The nodes decline a module with synapse lists.
        pytest.param(
            listed("m", "m", [[0, 1, 0.5, 20], [2, 3, 0.5, 25]]),
            "this command recomputes",
            id="by_the_command",
            marks=pytest.mark.race,
        ),
    ],
)
def test_a_record_is_recomputed_though_a_reserve_had_the_state(cli, lists, news):
    lab = Lab(cli, 6).start()
    # A run has reserves only with so many neurons.
    cli.write(
        placed("m", (3, 4), cells("p", 50, "IF_curr_exp", i_offset=1.5), cells("idle", 26_000, "IF_curr_exp"))
        + lists
    )
    command = cli.start("run", "model.toml", "--out", "run", "--ticks", ENDLESS, *ON_CLUSTER)
    cli.wait_for_saved("run", 0)
    keep_a_quorum_without(lab, 3, 4)
    # Until tick 12,288 or so, the reserve still has the whole past.
    lost_at = cli.wait_for_saved("run", 17_000)["saved_ticks"]
    lab.kill(3, 4)
    for index in (3, 4):
        lab.lose_disk(index)
    cli.wait_for_saved("run", lost_at + 1500)
    lab.start(3, 4)
    command.wait_for(news)
    await_verified(cli, "run")
    cli("stop", "run")
    assert "failed with" not in command.wait(1)
    assert_as_if_nothing_was_lost(cli)
