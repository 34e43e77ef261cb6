"""Lost packets and one broken link do not stop a run, or a robot."""

import time

from commands import in_background, saved_if_any, status_if_any, within
from harness import wait_until
from models import cells, projection
from robots import connect_from, start_run
from small_models import placed, touch
from verdict import promise


def busy_pair():
    """Two modules that send each other 1,000 spikes a tick."""
    populations = cells("src", 10000, "SpikeSourcePoisson", rate=100.0), cells("c", 100, "IF_curr_delta")
    model = placed("a", (0, 1), *populations) + placed("b", (2, 3), *populations)
    for source, target in ("ab", "ba"):
        model += projection(f"{source}.src", f"{target}.c", {"fixed_outdegree": 1}, 0.1, 20)
    return model


def expect_saving_to_go_on(cli, ticks):
    time.sleep(3)  # for what was under way to be saved
    goal = saved_if_any(cli, "run") + ticks
    with promise():
        assert within(40, lambda: saved_if_any(cli, "run") >= goal)


def test_losing_large_packets_does_not_stop_the_run(cli, wired):
    lab = wired(4).start()
    start_run(cli, busy_pair())
    cli.wait_for_saved("run", 2000)
    lab.network.drop(lab.listed, lab.listed, only="udp length > 1300")
    expect_saving_to_go_on(cli, 3000)


def test_link_loss_does_not_stop_the_run(cli, wired):
    wired(4).start()
    start_run(cli, busy_pair(), "--copies", 1, "--link-loss", 50)
    wait_until(lambda: status_if_any(cli, "run").get("phase") == "running", "the run has begun")
    expect_saving_to_go_on(cli, 3000)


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
