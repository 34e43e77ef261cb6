"""What the reading commands give: during a run, across its end, and afterwards."""

import ctypes
import os
import shutil
import signal
import subprocess
import time

import pytest
from cluster import Cluster
from harness import PATIENCE_S, wait_until
from models import cells, module, noisy_ring, probe, projection, sources

# Across the edges of blocks and chunks, and past the end of the run but within its last block.
KNOWN = (
    module("zeta", sources("b", [31, 32], [0, 4095, 4096]), sources("a", [32, 4199, 4200]))
    + module("alpha", sources("c", [], [32]), cells("quiet", 2, "IF_curr_delta", v_thresh=0.0))
    + projection("zeta.a", "alpha.quiet", "all_to_all", 0.1, 3)
    + probe("alpha.quiet[1:2]")
)
HEADER = "tick,module,population,neuron"
ROWS = ["0,zeta,b,1", "31,zeta,b,0", "32,zeta,b,0", "32,zeta,a,0", "32,alpha,c,1"]
ROWS += ["4095,zeta,b,1", "4096,zeta,b,1", "4199,zeta,a,0"]


@pytest.fixture
def known(myelin):
    return myelin.run(myelin.write(KNOWN), "known", 4200)


def start_ring(myelin, ticks, *options):
    command = myelin.start("run", myelin.write(noisy_ring()), "--out", "run", "--ticks", ticks, *options)
    wait_until((myelin.folder / "run" / "run.json").exists, "the run's folder opens")
    return command


def follow(myelin, table):
    """Starts a follower, and returns a function that waits for all that it wrote."""
    path = myelin.folder / f"{table}-{len(myelin.background)}.csv"
    with path.open("w") as file:
        follower = myelin.start("export", "run", table, "--follow", stdout=file)

    def finish():
        follower.wait()
        return path.read_text()

    return follower, finish


def test_spikes_are_ordered_selected_and_trimmed(myelin, known):
    def lines(*options):
        return myelin.export(known, "spikes", *options).splitlines()

    assert lines() == [HEADER, *ROWS]
    assert lines("--module", "alpha", "--module", "zeta", "--module", "alpha") == lines("--follow") == lines()
    assert lines("--module", "alpha") == [HEADER, "32,alpha,c,1"]
    assert lines("--from", "032", "--to", 4096) == [HEADER, *ROWS[2:6]]
    assert lines("--from", 5000) == lines("--from", 5000, "--follow") == lines("--to", 0) == [HEADER]
    assert lines("--format", "nest", "--to", 33)[2:] == [
        "sender\ttime_ms",
        *["2\t1.000", "1\t32.000", "1\t33.000", "3\t33.000", "5\t33.000"],
    ]


def test_probes_and_synapses(myelin, known):
    assert myelin.export(known, "probes", "--from", 34, "--to", 36).splitlines() == [
        "tick,module,population,neuron,variable,value",
        "34,alpha,quiet,1,v,-65",
        "35,alpha,quiet,1,v,-64.9",
    ]
    synapses = myelin.rows(known, "synapses")
    assert [(row["source"], row["target"], row["delay"]) for row in synapses] == [
        ("0", "0", "3"),
        ("0", "1", "3"),
    ]
    assert float(synapses[0]["weight"]) == pytest.approx(0.1, rel=1e-5)
    assert myelin.rows(known, "synapses", "--module", "zeta") == []


def test_bad_requests_leave_files_alone(myelin, known, tmp_path):
    (tmp_path / "out.csv").write_text("precious")
    for arguments, cause in [
        (["spike"], "spikes"),
        (["spikes", "--module", "zetta"], "zeta"),
        (["spikes", "--from", "9", "--to", "3"], "before"),
        (["spikes", "--from", "1.5"], "whole number"),
        (["inputs", "--format", "nest"], "format"),
        (["synapses", "--follow"], "do not apply"),
    ]:
        assert cause in myelin("export", known, *arguments, "--output", "out.csv", status=2).stderr
    assert "cannot write" in myelin("export", known, "spikes", "--output", "no/out.csv", status=2).stderr
    assert [path.read_text() for path in tmp_path.glob("out.csv*")] == ["precious"]

    assert myelin.export(known, "spikes", "--output", "out.csv") == ""
    assert [path.read_text().splitlines() for path in tmp_path.glob("out.csv*")] == [[HEADER, *ROWS]]


def test_an_export_replaces_none_of_the_runs_files(myelin, tmp_path):
    myelin("run", myelin.write(noisy_ring()), "--out", "run", "--ticks", 100, "--rover")
    files = [*(tmp_path / "run").iterdir(), tmp_path / "run/logs/rover.log"]
    assert {"rover.json", "model.toml", "key"} < {file.name for file in files}
    for file in files:
        assert "own files" in myelin("export", "run", "spikes", "--output", file, status=2).stderr
    myelin.export("run", "spikes", "--output", "run/spikes.csv")


@pytest.mark.parametrize("form", ["csv", "sonata"])
def test_an_interrupted_export_leaves_only_the_earlier_file(myelin, tmp_path, form):
    (tmp_path / "out").write_text("precious")
    start_ring(myelin, 10_000_000)
    export = myelin.start("export", "run", "spikes", "--follow", "--format", form, "--output", "out")
    wait_until(lambda: any(file.stat().st_size for file in tmp_path.glob("out.*")), "it is writing")
    export.signal(signal.SIGINT)
    export.wait(-signal.SIGINT)
    assert [path.read_text() for path in tmp_path.glob("out*")] == ["precious"]


def test_the_startup_time_is_never_seen_half_written(myelin, tmp_path):
    (tmp_path / "run").mkdir()
    libc, in_modify = ctypes.CDLL(None), 2
    with open(libc.inotify_init(), "rb", buffering=0) as events:
        libc.inotify_add_watch(events.fileno(), bytes(tmp_path / "run"), in_modify)
        myelin.run(myelin.write(KNOWN), "run", 100)
        written_in_place = events.read(1 << 20).split(b"\0")
    assert b"run.log" in written_in_place and b"startup.json" not in written_in_place
    assert myelin.report("run")["startup_s"] > 0


def test_a_closed_pipe_ends_the_export_quietly(myelin, known, tmp_path):
    reader, writer = os.pipe()
    os.close(reader)
    command = [myelin.program, "export", tmp_path / known, "probes"]
    result = subprocess.run(command, stdout=writer, stderr=subprocess.PIPE, timeout=PATIENCE_S, check=False)
    os.close(writer)
    assert (result.returncode, result.stderr) == (0, b"")


def test_digest_sees_every_spike(myelin, known):
    moved = myelin.run(myelin.write(KNOWN.replace("4199", "4198")), "moved", 4200)
    assert myelin.digest(moved) != myelin.digest(known)
    assert myelin("digest", moved, "--to", 4198).stdout == myelin("digest", known, "--to", 4198).stdout


def test_followers_get_everything_from_before_the_start_to_after_the_end(myelin):
    run = start_ring(myelin, 5003, "--rover")
    followers = {table: follow(myelin, table)[1] for table in ["spikes", "probes", "actuators", "inputs"]}
    sleeper, slept = follow(myelin, "spikes")
    saved = myelin.wait_for_saved("run", 500)["saved_ticks"]
    sleeper.signal(signal.SIGSTOP)
    early = myelin.export("run", "spikes")
    run.wait()
    sleeper.signal(signal.SIGCONT)

    spikes = myelin.export("run", "spikes")
    assert slept() == followers["spikes"]() == spikes
    assert spikes.startswith(early) and early.startswith(myelin.export("run", "spikes", "--to", saved))
    for table in ["probes", "actuators"]:
        assert followers[table]() == myelin.export("run", table)
    assert sorted(followers["inputs"]().splitlines()) == sorted(myelin.export("run", "inputs").splitlines())
    assert [int(row["tick"]) for row in myelin.rows("run", "actuators")] == list(range(5003))


def test_report_agrees_with_the_exports_when_ticks_and_samples_are_late(myelin):
    run = start_ring(myelin, 4000, "--rover")
    myelin.wait_for_saved("run", 200)
    for role in ["rover", "node"]:
        pids = [pid for pid, command in myelin.processes().items() if command[1:2] == [role]]
        for number in [signal.SIGSTOP, signal.SIGCONT]:
            for pid in pids:
                os.kill(pid, number)
            time.sleep(0.1)
    run.wait()

    report, inputs, overruns = (
        myelin.report("run"),
        myelin.rows("run", "inputs"),
        myelin.rows("run", "overruns"),
    )
    ticks = [int(row["tick"]) for row in inputs]
    assert ticks == sorted(set(ticks))
    assert report["inputs_late"] == sum(row["status"] == "late" for row in inputs)
    assert report["inputs_accepted"] == sum(row["status"] == "accepted" for row in inputs)
    assert report["spikes"] == len(myelin.rows("run", "spikes"))
    assert report["overrun_ticks"] == len({row["tick"] for row in overruns}) > 0
    assert report["lateness_ms"]["max"] == max(float(row["lateness_ms"]) for row in overruns)
    assert report["lateness_ms"]["count"] == report["ticks"] == 4000
    assert report["publish_lag_ms"]["count"] > 0 and report["actuator_lateness_ms"]["count"] > 0


def test_a_follower_ends_at_the_saved_mark_when_every_node_is_killed(myelin):
    run = start_ring(myelin, 600_000)
    _, finish = follow(myelin, "spikes")
    nodes = myelin.wait_for_saved("run", 500)["nodes"]
    run.signal(signal.SIGKILL)
    for node in nodes:
        os.kill(node["pid"], signal.SIGKILL)
    assert finish() == myelin.export("run", "spikes")
    status = myelin.status("run")
    assert status["phase"] == "halted" and status["saved_ticks"] >= 500
    assert [(node["up"], node["pid"]) for node in status["nodes"]] == [(False, node["pid"]) for node in nodes]


def test_a_copy_of_a_live_run_is_not_the_live_run(myelin, tmp_path):
    start_ring(myelin, 600_000)
    nodes = myelin.wait_for_saved("run", 200)["nodes"]
    for node in nodes:
        os.kill(node["pid"], signal.SIGSTOP)
    shutil.copytree(tmp_path / "run", tmp_path / "copy")
    for node in nodes:
        os.kill(node["pid"], signal.SIGCONT)
    status = myelin.status("copy")
    assert status["phase"] == "halted"
    assert status["nodes"][0]["data"] == str((tmp_path / "copy" / "nodes" / nodes[0]["name"]).resolve())
    myelin.wait_for_saved("run", status["saved_ticks"] + 1)
    assert myelin.export("copy", "spikes") == myelin.export("run", "spikes", "--to", status["saved_ticks"])


def test_cluster_is_read_through_the_loss_of_a_node_and_after_the_next_run(myelin):
    cluster = Cluster(myelin, 4).start()
    run = start_ring(myelin, 9000, "--cluster", cluster.file)
    _, finish = follow(myelin, "spikes")
    nodes = myelin.wait_for_saved("run", 500)["nodes"]
    victim = next(index for index, node in enumerate(nodes) if node["modules"])
    cluster.kill(victim)
    status = myelin.status("run")
    assert not status["nodes"][victim]["up"]
    assert any(f"node n{victim}" in line for line in status["degraded"])
    run.wait()
    spikes = finish()
    assert spikes == myelin.export(myelin.run("model.toml", "local", 9000), "spikes")
    assert "place" in {row["event"] for row in myelin.rows("run", "events")}

    myelin.run("model.toml", "next", 100, "--cluster", cluster.file)
    assert myelin.export("run", "spikes") == spikes
    assert myelin.report("run")["ticks"] == 9000

    cluster.kill()
    assert "no node" in myelin("digest", "run", status=1).stderr
    status = myelin("status", "run", status=1)
    assert "unknown" in status.stdout and "no node" in status.stderr
