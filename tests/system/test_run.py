"""Local runs from start to end, and their replays."""

import os
import pty
import shutil
import subprocess

import pytest
from models import cells, module, noisy_ring, projection, stimulus

EXPORTS = ["spikes", "probes", "inputs"]


def test_paced_run_saves_every_tick_and_leaves_nothing_running(myelin, tmp_path):
    result = myelin("run", myelin.write(noisy_ring()), "--out", "run", "--ticks", 777, "--nodes", 4)
    assert myelin.processes() == {}
    assert result.stdout == ""
    assert "saved 777 ticks" in result.stderr
    assert (tmp_path / "run" / "model.toml").read_text() == noisy_ring()

    status = myelin.status("run")
    assert status["saved_ticks"] == 777
    assert [node["up"] for node in status["nodes"]] == [False] * 4
    report = myelin.report("run")
    assert report["spikes"] == len(myelin.rows("run", "spikes")) > 1000
    assert report["startup_s"] > 0
    myelin("verify", "run")


def test_only_the_seed_changes_the_record(myelin):
    model = myelin.write(noisy_ring())
    digest = myelin.digest(myelin.run(model, "plain", 300))
    assert (
        myelin.digest(myelin.run(model, "spread", 300, "--nodes", 6, "--copies", 1, "--threads", 3)) == digest
    )
    assert myelin.digest(myelin.run(model, "seeded", 300, "--seed", 2**64 - 1)) != digest


def test_runs_that_start_together_keep_apart(myelin):
    model = myelin.write(noisy_ring())
    names = [f"run{index}" for index in range(6)]
    options = ["--ticks", 200, "--pace", "off", "--threads", 1]
    for command in [myelin.start("run", model, "--out", name, *options) for name in names]:
        assert "started again" not in command.wait()
    assert len({myelin.digest(name) for name in names}) == 1


def test_lost_packets_change_no_result(myelin):
    model = myelin.write(noisy_ring())
    myelin.run(model, "whole", 1500)
    myelin.run(model, "lossy", 1500, "--nodes", 4, "--copies", 1, "--link-loss", 10)
    assert myelin.digest("lossy") == myelin.digest("whole")


def test_one_of_two_commands_gets_the_folder(myelin):
    arguments = ["run", myelin.write(noisy_ring()), "--out", "run", "--ticks", 200, "--pace", "off"]
    commands = [myelin.start(*arguments) for _ in range(2)]
    assert sorted(command.process.wait() for command in commands) == [0, 2]
    assert myelin.status("run")["saved_ticks"] == 200


def test_replay_of_a_closed_loop_exports_the_same_bytes(myelin):
    model = myelin.write(noisy_ring())
    myelin("run", model, "--out", "run", "--ticks", 2500, "--nodes", 5, "--rover", "--link-delay", "0.3+0.2")
    exports = {what: myelin.export("run", what) for what in EXPORTS}
    assert "accepted" in exports["inputs"]
    assert myelin.export(myelin.run(model, "blind", 2500), "spikes") != exports["spikes"]

    myelin("replay", "run", "--out", "again", "--nodes", 3, "--threads", 3, "--copies", 1)
    myelin("replay", "again", "--out", "third", "--nodes", 6, "--threads", 1)
    assert myelin.processes() == {}
    for run in ["again", "third"]:
        assert {what: myelin.export(run, what) for what in EXPORTS} == exports


def test_long_replay_can_be_cut_short_and_resumed(myelin):
    """It is longer than the ticks that a sensor may offer ahead."""
    myelin.run(myelin.write(noisy_ring()), "run", 12_000, "--rover")
    myelin("replay", "run", "--out", "again", "--ticks", 1001)
    assert myelin.export("again", "spikes") == myelin.export("run", "spikes", "--to", 1001)
    assert "input log covers" in myelin("resume", "again", "--ticks", 50_000, status=2).stderr
    myelin("resume", "again", "--ticks", 12_000)
    for what in EXPORTS:
        assert myelin.export("again", what) == myelin.export("run", what)


def test_replay_of_a_live_run_covers_what_is_saved(myelin):
    myelin.start("run", myelin.write(noisy_ring()), "--out", "run", "--ticks", 10**7, "--rover")
    myelin.wait_for_saved("run", 500)
    myelin("replay", "run", "--out", "again")
    ticks = myelin.status("again")["saved_ticks"]
    assert ticks >= 500
    assert myelin.export("again", "spikes") == myelin.export("run", "spikes", "--to", ticks)


def test_replay_needs_nothing_but_the_folder(myelin, tmp_path):
    (tmp_path / "synapses.csv").write_text("source,target,weight,delay\n0,1,20,3\n")
    text = module("a", cells("cells", 2, "IF_curr_delta")) + stimulus("a.cells[0:1]", current=2.0)
    text += '[[projection]]\nfrom = "a"\nto = "a"\nconnect = { file = "synapses.csv" }\n'
    spikes = myelin.export(myelin.run(myelin.write(text), "run", 100), "spikes")
    assert ",a,cells,1" in spikes
    (tmp_path / "synapses.csv").unlink()
    (tmp_path / "model.toml").unlink()
    shutil.move(tmp_path / "run", tmp_path / "moved here")
    myelin("replay", "moved here", "--out", "again", "--ticks", 200)
    assert myelin.export("again", "spikes", "--to", 100) == spikes


@pytest.mark.parametrize("options", ["--rover", "--pace on", "--seed 99", "--ticks 100000"])
def test_replay_refuses_what_would_change_it(myelin, tmp_path, options):
    myelin.run(myelin.write(noisy_ring()), "run", 50)
    myelin("replay", "run", "--out", "again", *options.split(), status=2)
    assert not (tmp_path / "again").exists()


def test_ticks_go_past_32_bits(myelin):
    first = 2**32 - 4096
    text = (
        module("ping", cells("cell", 1, "IF_curr_delta"))
        + module("pong", cells("cell", 1, "IF_curr_delta"))
        + stimulus("ping", current=30.0, start=2**32 - 10, stop=2**32 - 9)
        + projection("ping", "pong", "one_to_one", 20.0, 7)
        + projection("pong", "ping", "one_to_one", 20.0, 7)
    )
    myelin.run(myelin.write(text), "run", 4200, "--first-tick", first)
    myelin("resume", "run", "--ticks", 4300)
    ticks = [int(row["tick"]) for row in myelin.rows("run", "spikes")]
    assert ticks == list(range(2**32 - 10, first + 4300, 7))


def test_closed_loop_replays_past_32_bits(myelin):
    myelin.run(myelin.write(noisy_ring()), "run", 4300, "--first-tick", 2**32 - 4096, "--rover")
    assert f"range,{2**32},accepted" in myelin.export("run", "inputs")
    myelin("replay", "run", "--out", "again", "--nodes", 4)
    assert myelin.digest("again") == myelin.digest("run")


def test_terminal_gets_one_line_that_is_kept_up_to_date(myelin):
    ours, theirs = pty.openpty()
    command = [myelin.program, "run", myelin.write(noisy_ring()), "--out", "run", "--ticks", str(10**7)]
    process = subprocess.Popen(command, cwd=myelin.folder, env=myelin.environment, stderr=theirs)
    os.close(theirs)
    shown = b""
    while shown.count(b"\rtick ") < 3:
        shown += os.read(ours, 4096)
    assert b"lateness" in shown
    assert b"\x1b[K\rtick " in shown
    myelin("stop", "run")
    assert process.wait() == 1
    os.close(ours)
