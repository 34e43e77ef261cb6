"""A saved tick may still be open to samples, and a tick that nobody has decided is not an empty one."""

import tarfile

import myelin
import numpy as np
import pytest
from commands import ENDLESS, QUICK, attempt, in_background
from harness import PATIENCE_S, REPOSITORY, wait_until
from robots import LOCKSTEP, seeing_model, spike_count
from small_models import rover_ring
from verdict import promise


def slow_camera():
    model = myelin.Model(seed=1)
    eye = model.module("eye").population("pixels", 64, "SpikeSourceArray")
    model.sensor("camera", eye, kind="spikes", deadline=250, delay=255)
    return model


def accepted_ticks(run, before):
    return {each.tick for each in run.inputs() if each.status == "accepted" and each.tick < before}


def await_saved(run, ticks):
    wait_until(lambda: run.saved() >= ticks, f"{ticks} ticks are saved")


def test_an_extended_replay_has_its_sources_samples():
    def drive(job, end):
        with job, job.connect() as run:
            while (now := run.tick()) < end:
                run.step(8, {"camera": [now % 200, 200 - now % 200]})

    drive(myelin.start(seeing_model(delay=10), "source", 1000, **LOCKSTEP), 1000)  # no multiple of 32
    myelin.replay("source", "replay", threads=1)
    drive(myelin.start_resume("source", 2000), 2000)
    myelin.resume("replay", 2000)

    with myelin.connect("source") as source, myelin.connect("replay") as replay, promise():
        assert accepted_ticks(source, 2000) - accepted_ticks(replay, 2000) == set()
        assert replay.digest() == source.digest()


@pytest.mark.parametrize("first_sample", [100, 128])
def test_an_older_replay_is_extended_only_if_it_has_closed_no_tick_that_got_a_sample(cli, first_sample):
    """Release 0.1.0 stored 100 ticks in lock-step, and their replay, which closed its whole last block."""
    with tarfile.open(REPOSITORY / "tests" / "fixtures" / "older-replay.tar.xz") as archive:
        archive.extractall(cli.folder)
    for name in ["source", "replay"]:
        cli("keygen", f"{name}/key")
    with myelin.start_resume("source", 200) as job, job.connect() as run:
        run.step(100, {"touch": [[9] if tick >= first_sample else None for tick in range(100, 200)]})

    if first_sample == 100:
        assert "replay the source anew" in cli("resume", "replay", "--ticks", 200, status=2).stderr
        assert cli.status("replay")["saved_ticks"] == 100
    else:
        cli("resume", "replay", "--ticks", 200)
        assert cli.digest("replay") == cli.digest("source")


def test_a_replay_of_a_crashed_run_takes_the_samples_that_come_once_that_is_resumed(cli):
    cli.start("run", slow_camera().save("model.toml"), "--out", "source", "--ticks", ENDLESS, "--threads", 1)
    cli.wait_for_saved("source", 500)
    cli.end_all()  # with its last 250 saved ticks still open
    myelin.replay("source", "replay", threads=1)
    with myelin.connect("replay") as replay:
        saved = replay.saved()
    with myelin.start_resume("source", saved + 1000) as job, job.connect() as run:
        for tick in range(saved - 200, saved):
            run.send("camera", tick, [tick % 64])
    myelin.resume("replay", saved + 1000)

    with myelin.connect("source") as source, myelin.connect("replay") as replay, promise():
        assert cli.export("replay", "inputs") == cli.export("source", "inputs")
        assert replay.digest() == source.digest()


def test_a_fork_of_a_live_run_has_the_frames_that_were_on_their_way():
    def film(run):  # each frame comes 150 ms after its tick, which is in time
        for now in run.ticks():
            if now >= 150 and now % 10 == 0:
                run.send("camera", now - 150, [now // 10 % 64])

    job = myelin.start(slow_camera(), "parent", ENDLESS, threads=1)
    with job.connect() as parent:
        filming = in_background(film, parent)
        for turn in range(8):
            await_saved(parent, parent.saved() + 1000)
            at = parent.saved()
            try:
                made = myelin.fork("parent", f"fork{turn}", at, at + 255, pace=False, threads=1)
            except myelin.InputError:
                continue
            await_saved(parent, at + 1000)
            with myelin.connect(made) as fork, promise():
                assert accepted_ticks(parent, at) - accepted_ticks(fork, at) == set()
                assert spike_count(fork, stop=at + 255) == spike_count(parent, stop=at + 255)
        job.stop()
        filming.result(PATIENCE_S)


def test_a_fork_of_a_parent_that_computes_ahead_has_its_samples(cli):
    def feed(run):
        for tick in run.ticks():
            run.send("range", tick, np.full(32, tick % 5)).done()

    job = myelin.start(
        cli.write(rover_ring(3, deadline=10, delay=200)), "parent", ENDLESS, lead=200, threads=1
    )
    with job.connect() as parent:
        feeding = in_background(feed, parent)
        await_saved(parent, 1000)
        for out in ("fork0", "fork1", "fork2"):
            at = parent.saved()
            if attempt(
                cli, "fork", "parent", "--at", at, "--ticks", at + 200, "--out", out, *QUICK
            ).returncode:
                continue
            await_saved(parent, at + 1000)
            digest = cli("digest", "parent", "--to", at + 200).stdout
            with myelin.connect(out) as fork, promise():
                assert len(accepted_ticks(fork, at)) == len(accepted_ticks(parent, at))
                assert fork.digest() == digest.strip()
        job.stop()
        feeding.result(PATIENCE_S)


def test_a_stop_keeps_the_punctual_samples_of_saved_ticks():
    frames = range(0, 5000, 10)
    job = myelin.start(slow_camera(), "run", 100_000, threads=1)
    with job.connect() as run:
        for tick in frames:
            run.send("camera", tick, [1])
        next(tick for tick in run.ticks() if tick >= 1500)
        job.stop()
    with myelin.connect("run") as run:
        saved = run.saved()
    myelin.resume("run", saved + 300)

    with myelin.connect("run") as run:
        logged = {each.tick for each in run.inputs()}
    with promise():
        assert [tick for tick in frames if tick < saved and tick not in logged] == []


def test_an_extended_run_accepts_samples_that_came_before_its_clock_began():
    model = myelin.Model()
    cells = model.module("skin").population("cells", 8, "IF_curr_exp")
    model.sensor("quick", cells, deadline=4, delay=5)
    model.sensor("slow", cells, deadline=50, delay=100)

    def refused_after_extending(out):
        myelin.run(model, out, 1000, threads=1)  # no multiple of 32
        with myelin.start_resume(out, 1500) as job, job.connect() as run:
            receipts = {tick: run.send("quick", tick, [1]) for tick in range(1000, 1040)}
            begins = next(run.ticks(), 1500)
            return [tick for tick in receipts if tick >= begins + 5 and receipts[tick].result() != "accepted"]

    for trial in range(5):  # a busy machine may really make a sample late, but not every time
        if not (refused := refused_after_extending(f"run{trial}")):
            break
    with promise():
        assert refused == []


def test_readers_agree_on_the_samples_of_a_stopped_run(cli):
    model = myelin.Model()
    eye = model.module("eye").population("on", 8, "SpikeSourcePoisson")
    for name in ("camera", "other"):
        model.sensor(name, eye, kind="rate", deadline=0, delay=3)
    with myelin.start(model, "run", 1000, **LOCKSTEP) as job, job.connect() as run:
        for tick in range(30):
            run.send("camera", tick, [1])
        run.step(10)

    exported, followed = (len(cli.rows("run", "inputs", *options)) for options in ([], ["--follow"]))
    reported = cli.report("run")["inputs_accepted"]
    with promise():
        assert exported == followed == reported
