"""Lost packets and one broken link do not stop a run, or a robot."""

import contextlib
import itertools
import time

import myelin
import numpy as np
import pytest
from commands import ENDLESS, WHOLE, await_folder, in_background, saved_if_any, status_if_any, within
from harness import PATIENCE_S, wait_until
from models import cells, module, projection
from robots import connect_from, start_run
from small_models import camera, placed, touch
from verdict import promise


def busy_pair(on_cluster=True):
    """Two modules that send each other 1,000 spikes a tick."""
    populations = cells("src", 10000, "SpikeSourcePoisson", rate=100.0), cells("c", 100, "IF_curr_delta")
    model = placed("a", (0, 1), *populations) + placed("b", (2, 3), *populations)
    if not on_cluster:
        model = module("a", *populations) + module("b", *populations)
    for source, target in ("ab", "ba"):
        model += projection(f"{source}.src", f"{target}.c", {"fixed_outdegree": 1}, 0.1, 20)
    return model


def expect_saving_to_go_on(cli, ticks):
    time.sleep(3)  # for what was under way to be saved
    goal = saved_if_any(cli, "run") + ticks
    with promise():
        assert within(40, lambda: saved_if_any(cli, "run") >= goal)


def expect_a_fifth_of_the_pace(cli):
    """Of the same model on a sound network, which this machine's load slows as much."""
    cli.start(
        "run",
        cli.write(busy_pair(on_cluster=False), "sound.toml"),
        "--out",
        "sound",
        "--ticks",
        ENDLESS,
        "--threads",
        1,
    )
    await_folder(cli, "sound")
    cli.wait_for_saved("sound", 2000)  # and what was under way is saved meanwhile
    goal = saved_if_any(cli, "run") + 3000
    cli.wait_for_saved("sound", saved_if_any(cli, "sound") + 15000)
    with promise():
        assert saved_if_any(cli, "run") >= goal


def test_losing_large_packets_does_not_stop_the_run(cli, wired):
    lab = wired(4).start()
    start_run(cli, busy_pair())
    cli.wait_for_saved("run", 2000)
    lab.network.drop(lab.listed, lab.listed, only="udp length > 1300")
    expect_a_fifth_of_the_pace(cli)


def test_link_loss_does_not_stop_the_run(cli, wired):
    wired(4).start()
    start_run(cli, busy_pair(), "--copies", 1, "--link-loss", 50)
    wait_until(lambda: status_if_any(cli, "run").get("phase") == "running", "the run has begun")
    expect_a_fifth_of_the_pace(cli)


def test_one_broken_link_does_not_stop_an_unpaced_run_with_one_copy(cli, wired):
    lab = wired(3).start()
    model = ""
    for index in range(3):
        following = (index + 1) % 3
        model += placed(f"m{index}", (index, following), cells("p", 16, "IF_curr_delta", i_offset=5.0))
        model += projection(f"m{index}", f"m{following}", {"fixed_outdegree": 4}, 0.5, 10)
    start_run(cli, model, "--copies", 1, "--pace", "off")
    cli.wait_for_saved("run", 1000)

    one, other = lab.others(lab.leader("run"))
    lab.network.cut([one], [other])
    expect_saving_to_go_on(cli, 1000)


def test_a_robot_that_is_cut_from_the_leader_steps_on(cli, wired):
    lab = wired(3).start()
    start_run(cli, touch(), "--pace", "lockstep")
    run = connect_from(lab, "robot")

    def take_steps():
        for _ in range(20):
            run.step(20, {"touch": [1, 2, 3, 4]})

    take_steps()
    for _ in range(4):  # on a busy machine the leader may change by itself
        time.sleep(2)
        lab.network.cut(["robot"], [lab.leader("run")])
        with lab.network.on("robot"):
            stepping = in_background(take_steps)
        has_ended = within(70, stepping.done)  # a client gives up after a minute
        lab.network.heal()
        if not has_ended or stepping.exception():
            break
    run.close(flush=False)
    with promise():
        assert has_ended and not stepping.exception()


def test_a_followers_bad_link_does_not_hold_up_a_robot_with_a_wide_sensor(cli, wired):
    rates = 28000
    lab = wired(3).start()
    start_run(cli, camera(rates), *WHOLE, "--pace", "lockstep")
    run = connect_from(lab, "robot")
    frames = np.random.default_rng(1).random((4, rates), np.float32)
    run.step(4, {"camera": frames})
    nodes = cli.wait_for_saved("run", 1)["nodes"]
    follower = min(lab.others(lab.leader("run")), key=lambda index: len(nodes[index]["modules"]))
    lab.network.drop(lab.listed, [follower], only="meta length > 1300")

    # Far more than a catch-up may fall behind by, and none of it can reach the follower.
    stepping = in_background(lambda: [run.step(4, {"camera": frames}) for _ in range(300)])
    has_ended = within(PATIENCE_S, stepping.done)
    run.close(flush=False)
    with promise():
        assert has_ended and not stepping.exception()


def test_in_an_outage_the_saved_mark_is_not_behind_its_own_reader(cli, wired):
    lab = wired(3).start()
    start_run(cli, touch())
    with connect_from(lab, "robot") as run, lab.network.on("robot"):
        spikes, read = run.spikes(), 0
        goal = run.saved() + 500
        while read < goal:
            read = next(spikes).stop
        lab.network.cut(["robot"], lab.listed)
        while batch := spikes.poll(0.3):
            read = batch.stop
        with pytest.raises(myelin.RunError, match="none of its nodes answers"):
            run.saved()
        lab.network.heal()

        def mark():
            with contextlib.suppress(myelin.RunError):
                return run.saved()
            return None

        assert wait_until(mark, "the nodes answer again") >= read


def test_a_last_holder_that_is_cut_only_from_the_leader_carries_the_run(cli, wired):
    lab = wired(5).start()
    pairs = itertools.combinations(range(5), 2)
    source = cells("p", 16, "SpikeSourcePoisson")
    start_run(cli, "".join(placed(f"m{one}{other}", (one, other), source) for one, other in pairs))
    nodes = cli.wait_for_saved("run", 1000)["nodes"]
    holder, twin, *_ = (index for index in lab.listed if "input" not in " ".join(nodes[index]["roles"]))
    leader = lab.leader("run")
    lab.kill(twin)
    lab.kill(holder)
    lab.network.cut([holder], [leader])
    lab.start(holder)
    expect_saving_to_go_on(cli, 3000)
