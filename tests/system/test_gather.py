"""A cluster's run, gathered into a folder that needs no cluster."""

import shutil
import signal
import subprocess

import pytest
from cluster import Cluster
from harness import PATIENCE_S, wait_until
from models import cells, module, noisy_ring

ENDLESS = 10**7


def readings(myelin, run):
    exports = {what: myelin.export(run, what) for what in ["spikes", "inputs", "overruns", "probes"]}
    return exports | {"digest": myelin.digest(run), "report": myelin.report(run)}


@pytest.mark.parametrize("ticks", [4096, 4531])
def test_gathered_run_reads_and_replays_without_the_cluster(myelin, tmp_path, ticks):
    cluster = Cluster(myelin, 4).start()
    myelin.run(myelin.write(noisy_ring()), "run", ticks, "--cluster", cluster.file, "--rover")
    original = readings(myelin, "run")
    myelin("gather", "run", "--out", "new/gathered/")
    cluster.kill()
    (tmp_path / "new" / "gathered").rename(tmp_path / "moved")
    for path in [tmp_path / "run", *tmp_path.glob("data?")]:
        shutil.rmtree(path)
    (tmp_path / "cluster.key").unlink()

    assert list((tmp_path / "new").iterdir()) == []
    assert readings(myelin, "moved") == original
    status = myelin.status("moved")
    assert (status["phase"], status["saved_ticks"], status["degraded"]) == ("finished", ticks, [])
    assert (tmp_path / "moved" / "rover_path.csv").exists()
    verdict = myelin("verify", "moved").stdout
    assert f"{ticks} saved ticks" in verdict
    assert "one copy" in verdict
    myelin.start("view", "moved").wait_for("browser")
    myelin("replay", "moved", "--out", "again")
    assert myelin.digest("again") == original["digest"]
    assert myelin.export("again", "inputs") == original["inputs"]
    for refused in [("resume", "moved", "--ticks", 9000), ("verify", "moved", "--rebuild")]:
        assert "no checkpoints" in myelin(*refused, status=2).stderr


def test_a_stopped_run_is_gathered_without_one_node(myelin, tmp_path):
    cluster = Cluster(myelin).start()
    model = myelin.write(noisy_ring())
    command = myelin.start(
        "run", model, "--out", "run", "--ticks", ENDLESS, "--cluster", cluster.file, "--rover"
    )
    myelin.wait_for_saved("run", 300)
    assert "not over" in myelin("gather", "run", "--out", "gathered", status=2).stderr
    myelin("stop", "run")
    command.wait(status=1)
    original = readings(myelin, "run")
    cluster.kill(0)
    (tmp_path / "gathered").mkdir()
    myelin("gather", "run", "--out", "gathered")
    assert readings(myelin, "gathered") == original
    myelin("replay", "gathered", "--out", "again")
    assert myelin.digest("again") == original["digest"]


def test_an_interrupted_gather_leaves_nothing(myelin, tmp_path):
    cluster = Cluster(myelin, 4).start()
    myelin.run(myelin.write(noisy_ring()), "run", 100, "--cluster", cluster.file)
    nodes = myelin.status("run")["nodes"]
    module = next(node["modules"][0] for node in nodes if not node["roles"])
    # Two members can tell the run's end, but that module is out of reach, so it has to wait.
    cluster.kill(*(index for index, node in enumerate(nodes) if module in node["modules"]))
    command = myelin.start("gather", "run", "--out", "gathered")
    wait_until(lambda: list(tmp_path.glob("gathered.partial-*")), "it has begun")
    assert not (tmp_path / "gathered").exists()
    command.signal(signal.SIGINT)
    command.wait(status=1)
    assert list(tmp_path.glob("gathered*")) == []


def test_damage_is_named_and_never_passed_on(myelin, tmp_path):
    myelin.run(myelin.write(noisy_ring()), "run", 5000)
    myelin("gather", "run", "--out", "gathered")
    assert "in the way" in myelin("gather", "run", "--out", "gathered", status=2).stderr
    assert "own files" in myelin("gather", "run", "--out", "run/nodes/more", status=2).stderr

    (chunk,) = tmp_path.glob("gathered/nodes/*/*/record/1/0000/00000001")
    content = bytearray(chunk.read_bytes())
    content[len(content) // 2] ^= 1
    chunk.write_bytes(content)
    problem = "module relay, ticks 4096 to 4999: the only copy is missing or damaged\n"
    assert myelin("verify", "gathered", status=1).stdout == problem
    assert "relay" in myelin("gather", "gathered", "--out", "second", status=1).stderr
    assert list(tmp_path.glob("second*")) == []

    for outcome in tmp_path.glob("gathered/nodes/*/*/outcome"):
        outcome.unlink()
    assert "outcome is missing" in myelin("verify", "gathered", status=1).stdout


def test_many_chunks_are_gathered_with_few_open_files(myelin, tmp_path):
    model = "".join(module(f"m{index}", cells("p", 2, "IF_curr_exp", i_offset=1.0)) for index in range(8))
    myelin.run(myelin.write(model), "run", 40_000)
    command = ["prlimit", "--nofile=64", myelin.program, "gather", "run", "--out", "gathered"]
    subprocess.run(command, cwd=tmp_path, env=myelin.environment, timeout=PATIENCE_S, check=True)
    assert myelin.digest("gathered") == myelin.digest("run")
