"""Nodes that were away while the input log was founded anew, or that had a founding to themselves."""

import shutil
import signal
import time

import myelin
import pytest
from bad_disks import inject
from commands import ENDLESS, await_folder, await_verified, kill, saved_if_any, status_if_any, within
from harness import PATIENCE_S, wait_until
from lab import ON_CLUSTER, Lab, without
from models import cells
from small_models import module_with, rover_ring
from stale_nodes import begin_on_first_three, extend, finished_at_1000, readable_record


def found_halfway(lab, first, second, interrupted=True):
    """A `stop` on two members gives the first the new log. Then it is killed, or the second is."""
    cli = lab.myelin
    lab.start(first, second)
    log = lab.input_log(first)
    outcome = lab.input_log(second).parent.with_name("outcome")  # the first file that a founding touches
    trace = cli.folder / "removals.txt"
    fault = "error=EIO:delay_enter=600s" if interrupted else "error=EIO:signal=KILL"
    inject(cli, lab.nodes[second], "unlink,unlinkat", fault, [outcome], trace)
    stop = cli.start("stop", "run", *without(*lab.others(first, second)))
    wait_until(lambda: "outcome" in trace.read_text(), "the second member is told")
    kill(stop) if interrupted else stop.wait(1)
    lab.cut_power()
    assert log.parent.with_name("input-log-earlier").exists()


@pytest.mark.parametrize("interrupted", [True, False])
def test_a_member_with_a_half_founded_log_rejoins_the_run(cli, interrupted):
    lab = Lab(cli)
    begin_on_first_three(lab, ENDLESS)
    lab.cut_power()
    found_halfway(lab, 0, 1, interrupted)
    lab.start(1, 2)
    cli.start("resume", "run", *without(0))
    end = cli.wait_for_saved("run", saved_if_any(cli, "run") + 500)["saved_ticks"]
    before = readable_record(cli, "run", end - 100)
    lab.start(0)
    assert within(30, lambda: not cli.status("run")["degraded"])
    lab.kill(1)
    cli.wait_for_saved("run", saved_if_any(cli, "run") + 500)
    assert readable_record(cli, "run", end - 100) == before


def test_a_sample_that_only_a_half_founded_log_has_is_never_read(cli):
    lab = Lab(cli).start()
    model = cli.write(rover_ring(2, 32))
    cli.start("run", model, "--out", "run", "--ticks", ENDLESS, "--pace", "lockstep", *ON_CLUSTER)
    await_folder(cli, "run")
    robot = myelin.connect("run")
    robot.step(200, {"range": [0.1] * 32})
    while (leader := lab.leader("run")) == 2:  # it would not be the first to get the new log
        lab.kill(2)
        time.sleep(1)
        lab.start(2)
        wait_until(lambda: not cli.status("run")["degraded"], "it votes again")
    size = lab.input_log(leader).stat().st_size
    lab.signal(signal.SIGSTOP, *lab.others(leader))
    robot.send("range", 200, [5.0] * 32)
    within(2, lambda: lab.input_log(leader).stat().st_size > size + 4 * 32)
    lab.cut_power()
    robot.close(flush=False)

    found_halfway(lab, leader, 2)
    lab.start(*lab.others(leader))
    resume = cli.start("resume", "run", "--ticks", 500, *without(leader))
    lab.leader("run")
    with myelin.connect("run") as robot:
        robot.wait_until_running()
        robot.step(300, {"range": [0.3] * 32})
    resume.wait()
    before = readable_record(cli, "run", 500)
    lab.start(leader)
    for _ in range(5):
        assert readable_record(cli, "run", 500) == before
    await_verified(cli, "run")
    cli("replay", "run", "--out", "replay")
    assert cli.digest("replay") == cli.digest("run")


def give_up_the_ticks_from_1000(cli):
    """n0 has them up to 4500, and is down."""
    lab = finished_at_1000(cli, 3)
    lab.kill(2)
    extend(cli, 4500, *without(2))
    lab.cut_power()
    lab.lose_disk(1)
    lab.start(1, 2)
    cli("stop", "run", "--without", "n0")
    return lab


def test_a_machine_that_was_given_up_and_is_back_for_the_next_founding_sets_its_ticks_aside(cli):
    lab = give_up_the_ticks_from_1000(cli)
    lab.cut_power()
    resume = cli.start("resume", "run", "--ticks", 4500)
    lab.start()
    resume.wait()
    await_verified(cli, "run")
    assert list(lab.data(0).glob("*/record/*/*/*.given-up-*"))
    cli("replay", "run", "--out", "replay")
    assert cli.digest("replay") == cli.digest("run")


def test_the_commands_say_that_a_machine_is_back_with_ticks_that_were_given_up(cli):
    lab = give_up_the_ticks_from_1000(cli)
    command = cli.start("resume", "run", "--ticks", ENDLESS, *without(0))
    cli.wait_for_saved("run", 1100)
    assert "given_up" not in cli.status("run")
    lab.start(0)
    said = "n0 has entries of the input log that the run gave up at saved tick 1000"
    command.wait_for(said)
    cli("stop", "run")
    cli.run("model.toml", "next", 100, *ON_CLUSTER)
    await_verified(cli, "run")
    assert said in cli("verify", "run").stderr
    assert said in cli("status", "run").stdout


@pytest.mark.parametrize("call", ["stop", "resume"])
def test_python_can_give_a_machine_up(cli, call):
    lab = finished_at_1000(cli, 3)
    digest = cli.digest("run")
    lab.cut_power()
    lab.lose_disk(1)
    lab.start(0, 1)
    if call == "stop":
        with pytest.raises(myelin.RunError, match="--without n2"):
            myelin.stop("run")
        myelin.stop("run", without="n2")
    else:
        with pytest.raises(myelin.RunError, match="--without n2"):
            myelin.resume("run", 1100)
        myelin.resume("run", 1100, without=["n2"])
    assert cli("digest", "run", "--to", 1000).stdout.strip() == digest.strip()


def test_two_members_alone_can_confirm_a_lesion_so_the_third_needs_the_operators_word(cli):
    """Nothing on n1, on the holders n3 and n4, or in the older folder shows what n0 and n2 accepted."""
    lab = Lab(cli, 5)
    lab.start(0, 1, 2)
    model = cli.write(
        module_with(
            "m",
            cells("p", 4, "IF_curr_delta"),
            nodes=["n3", "n4"],
            interventions={"deadline": 5, "delay": 20},
        )
    )
    command = cli.start("run", model, "--out", "run", "--ticks", 200, *ON_CLUSTER)
    await_folder(cli, "run")
    lab.start(3, 4)
    command.wait()
    await_verified(cli, "run")
    shutil.copytree("run", "older")
    lab.cut_power()
    lab.start(0, 1, 2)
    cli.start("resume", "run", "--ticks", ENDLESS)
    wait_until(lambda: status_if_any(cli, "run").get("end") == ENDLESS, "the three have gone on")
    time.sleep(1)  # for n1 to sync that
    lab.kill(1)
    with myelin.connect("run") as run:
        at = run.tick() + 9000
        assert run.silence("m.p", at).result(PATIENCE_S) == "accepted"
    lab.cut_power()
    lab.relist(0, 1, 3, 4)
    lab.start(1, 3, 4)
    assert "--without n0" in cli("resume", "older", "--ticks", 1000, status=1).stderr
    lab.start(0)
    assert "--without n2" in cli("resume", "older", "--ticks", at + 500, status=1).stderr
    cli("resume", "older", "--ticks", at + 500, "--without", "n2")
    assert f"m.interventions,{at}," in cli("export", "older", "inputs").stdout


def stop_behind_a_holder(cli, homes, lost_ticks):
    """Only n0 keeps its log, which ends at tick 1000. n3 has computed more. Gives the digest up to there."""
    lab = Lab(cli, 4)
    lab.start(0, 1, 2)
    text = rover_ring(2, 64)
    for index, (one, other) in enumerate(homes):
        name = f'name = "m{index}"\n'
        text = text.replace(name, f'{name}nodes = ["n{one}", "n{other}"]\n')
    cli.start("run", cli.write(text), "--out", "run", "--ticks", 6000, "--pace", "lockstep", *ON_CLUSTER)
    await_folder(cli, "run")
    lab.start(3)
    robot = myelin.connect("run")
    robot.step(1000, {"range": [1.0] * 32})
    cli.wait_for_saved("run", 1000)
    wait_until(lambda: lab.holders("run") == [0, 1, 2, 3] and not cli.status("run")["degraded"], "n3 is in")
    digest = cli("digest", "run", "--to", 1000).stdout
    # Were it down instead, n3 might get its seat.
    shutil.copytree(lab.data(0), "behind", ignore=shutil.ignore_patterns(".*"))
    robot.step(lost_ticks, {"range": [2.0] * 32})
    robot.saved()
    lab.cut_power()
    robot.close(flush=False)
    for index in range(3):
        lab.lose_disk(index)
    shutil.move("behind", lab.data(0))
    lab.start()
    cli("stop", "run")
    return digest


@pytest.mark.parametrize("lost_ticks", [20, 500])
@pytest.mark.parametrize("homes", [((0, 1), (2, 3)), ((2, 3), (0, 1))], ids=["downstream", "sensing"])
def test_a_holder_that_is_ahead_of_the_one_log_left_drops_the_lost_history(cli, homes, lost_ticks):
    digest = stop_behind_a_holder(cli, homes, lost_ticks)
    assert cli("digest", "run", "--to", 1000).stdout == digest
    resume = cli.start("resume", "run", "--ticks", 2000)
    wait_until(lambda: status_if_any(cli, "run").get("phase") in ("running", "failed"), "it has resumed")
    with myelin.connect("run") as robot:
        robot.step(2000 - robot.tick(), {"range": [0.3] * 32})
    resume.wait()
    await_verified(cli, "run")
    cli("replay", "run", "--out", "replay")
    assert cli.digest("replay") == cli.digest("run")


def test_a_holder_that_is_too_far_ahead_to_go_back_still_gives_the_record(cli):
    digest = stop_behind_a_holder(cli, ((0, 1), (2, 3)), 4900)
    assert cli("digest", "run", "--to", 1000).stdout == digest
