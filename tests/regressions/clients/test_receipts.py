"""Input that came in time is accepted, input that did not is marked, and each receipt agrees with the log."""

import os
import signal
import time

import myelin
import numpy as np
import pytest
import shifted_clock
from commands import ENDLESS, begin, finish, within
from harness import PATIENCE_S, wait_until
from lab import Lab
from models import cells, module
from robots import LOCKSTEP, REFUSALS, connect_from, in_own_process, outcome, spike_count, start_run
from small_models import camera, module_with, placed, sensor, touch
from verdict import BrokenPromise, promise

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")


def lesions_at(run, tick):
    return [each.status for each in run.interventions() if each.tick == tick]


def pids_with_role(run, role):
    return [node["pid"] for node in run.status()["nodes"] if role in node["roles"]]


def may_have_acted(told):
    """RunError says that the outcome cannot be known."""
    return told == "accepted" or isinstance(told, myelin.RunError)


def test_a_refused_intervention_does_not_act_after_a_resume(cli):
    lab = Lab(cli).start()
    firing = cells("cells", 4, "IF_curr_delta", i_offset=5.0)
    command = start_run(cli, module_with("m", firing, interventions={"deadline": 5, "delay": 20}))
    cli.wait_for_saved("run", 500)
    run = myelin.connect("run")
    for trial in range(3):
        paused = lab.others(lab.leader("run"))[trial % 2]
        tick = run.tick() + 9000
        lab.signal(signal.SIGSTOP, paused)
        stop = cli.start("stop", "run")
        wait_until(run.ended, "the run has ended")
        try:
            told = outcome(run.silence("m.cells", tick, until=tick + 100))
        except REFUSALS as error:
            told = error
        lab.signal(signal.SIGCONT, paused)
        stop.wait()
        command.process.wait(PATIENCE_S)

        stopped_at = cli.status("run")["saved_ticks"]
        command = cli.start("resume", "run")
        cli.wait_for_saved("run", stopped_at + 500)
        for _ in range(8):  # until the one that was paused gets to lead
            if (leader := lab.leader("run")) == paused:
                break
            for number in (signal.SIGSTOP, signal.SIGCONT):
                lab.signal(number, leader)
                time.sleep(0.1)
        cli.wait_for_saved("run", tick + 200)

        if isinstance(told, myelin.InputError):
            with promise():
                assert lesions_at(run, tick) == []
                assert spike_count(run, start=tick + 20, stop=tick + 120) > 0
    run.close(flush=False)


def answers_to_late_input_as_members_restart(run, members):
    for pid in members:
        os.kill(pid, signal.SIGSTOP)
    tick = run.tick() + 10
    time.sleep(0.15)
    for pid in members:
        os.kill(pid, signal.SIGKILL)
    receipts = []
    while len(receipts) < 6000 and not (receipts and receipts[0].done()):
        if run.time_until(tick + 5) < -0.1:
            receipts += [run.send("touch", tick, [0] * 4), run.silence("m.cells", tick, until=tick + 1)]
            tick += 1
        else:
            time.sleep(0.0003)
    return [receipt.result(PATIENCE_S) for receipt in receipts]


def test_a_restarted_member_accepts_no_late_intervention(cli):
    job = myelin.start(cli.write(touch()), "run", ENDLESS, nodes=4, threads=1)  # the fourth keeps the clock
    with job.connect() as run:
        run.wait_until_running()
        for _ in range(30):
            time.sleep(1)
            members = pids_with_role(run, "input_log")
            if run.status()["degraded"] or None in members:
                continue
            origin = time.monotonic() + run.time_until(0)
            answers = answers_to_late_input_as_members_restart(run, members)
            if (
                abs(time.monotonic() + run.time_until(0) - origin) < 0.05
            ):  # by a new clock they may be on time
                with promise():
                    assert answers.count("accepted") == 0
    job.stop()


def test_an_intervention_that_two_members_had_in_time_is_accepted(cli, wired):
    lab = wired(3).start()
    start_run(cli, touch(deadline=100, delay=200))
    run = connect_from(lab, "robot")
    trials = 0
    while trials < 4:
        leader = lab.leader("run")
        lab.network.cut(["robot"], [leader])
        tick = run.tick() + 400
        sample, lesion = run.send("touch", tick, [0] * 4), run.silence("m.cells", tick, until=tick + 100)
        cli.wait_for_saved("run", tick + 800)
        lab.network.heal()
        if sample.result(PATIENCE_S) == "accepted":
            with promise():
                assert lesion.result(PATIENCE_S) == "accepted"
                assert spike_count(run, start=tick + 200, stop=tick + 300) == 0
            trials += 1
        time.sleep(1)
    run.close(flush=False)


def test_wide_samples_that_two_members_had_in_time_are_accepted(cli, wired):
    lab = wired(3).start()
    start_run(cli, camera(16384))
    run = connect_from(lab, "robot")
    for _ in range(8):
        lab.network.cut(["robot"], [lab.leader("run")])
        first = (run.tick() + 1000) // 4 * 4
        receipts = [run.send("camera", first + index, np.full(16384, index)) for index in range(16)]
        cli.wait_for_saved("run", first + 300)
        lab.network.heal()
        answers = "".join(receipt.result(PATIENCE_S)[0] for receipt in receipts)
        with promise():  # a busy machine may cost a whole stride of four, but not the second half of each
            assert "aallaallaall" not in answers
        time.sleep(0.5)
    run.close(flush=False)


def send_and_let_pass(run, meanwhile=lambda: None):
    """A sample and a lesion go a second early. Returns their receipts well after their deadline."""
    tick = run.tick() + 1000
    receipts = [run.send("touch", tick, [0] * 4), run.silence("m.cells", tick, until=tick + 1)]
    time.sleep(0.5)
    meanwhile()
    time.sleep(1)
    return receipts


def test_input_that_only_the_survivor_of_an_outage_had_in_time_is_accepted(cli):
    lab = Lab(cli).start()
    start_run(cli, touch())
    run = myelin.connect("run")
    answers = []
    for survivor in lab.listed:
        cli.wait_for_saved("run", run.tick() + 1000)
        lab.kill(*lab.others(survivor))
        receipts = send_and_let_pass(run)
        lab.start(*lab.others(survivor))
        answers.append([receipt.result(PATIENCE_S) for receipt in receipts])
    run.close(flush=False)
    assert answers.count(["accepted"] * 2) >= 2  # a busy machine may keep the survivor silent once


def test_a_pause_of_members_without_the_clock_makes_no_input_late(cli, wired):
    lab = wired(5).start()
    start_run(cli, touch())
    run = connect_from(lab, "robot")

    def pause():
        lab.signal(signal.SIGSTOP, *members)
        time.sleep(1.5)
        lab.signal(signal.SIGCONT, *members)

    for _ in range(3):  # a busy machine may really make them late, but not every time
        cli.wait_for_saved("run", run.tick() + 1000)
        members = wait_until(lambda: lab.with_role("run", "input_log"), "the members are known")
        lab.kill(*members)
        for member in members:
            lab.network.cut([member], lab.others(member))
        lab.start(*members)
        time.sleep(1.5)
        receipts = send_and_let_pass(run, pause)
        lab.network.heal()
        if (answers := [receipt.result(PATIENCE_S) for receipt in receipts]) == ["accepted"] * 2:
            break
    run.close(flush=False)
    assert answers == ["accepted"] * 2


def test_a_step_without_an_actuator_does_not_wait_until_a_lost_holder_is_replaced(cli):
    lab = Lab(cli).start()
    start_run(cli, camera(8), "--pace", "lockstep")
    run = myelin.connect("run")
    watcher = myelin.connect("run")  # the robot's own status waits for its steps to be saved
    for _ in range(4):  # a busy machine may stall this process for the whole time-out, but not every time
        run.step(3, {"camera": [1] * 8})
        run.saved()
        lost = wait_until(lambda: lab.holders("run"), "the holders are known")[-1]
        lab.kill(lost)
        run.step(3, {"camera": [2] * 8})
        if was_quick := "silent" not in str(watcher.status()["degraded"]):
            break
        lab.start(lost)
        wait_until(lambda: not cli.status("run")["degraded"], "the node is back")
    saved = run.saved()
    stepped = run.tick()
    run.close(flush=False)
    watcher.close()
    with promise():
        assert was_quick and saved == stepped


@pytest.mark.xfail(strict=False, raises=BrokenPromise, reason="the standby computes only after the time-out")
def test_a_step_with_one_copy_does_not_wait_for_the_time_out(cli):
    lab = Lab(cli).start()
    eye = placed("eye", [2, 0], cells("on", 8, "SpikeSourcePoisson", rate=0.0))
    start_run(
        cli, eye + sensor("camera", "eye.on", kind="rate", channels=8), "--pace", "lockstep", "--copies", 1
    )
    run = myelin.connect("run")
    run.step(50, {"camera": [1] * 8})
    lab.kill(2)
    run.step(50, {"camera": [2] * 8})
    degraded = cli.status("run")["degraded"]
    run.close(flush=False)
    with promise():
        assert "silent" not in str(degraded)


def test_samples_sent_ahead_outlive_the_leader(cli):
    model = module("eye", cells("cells", 1024, "IF_curr_delta")) + sensor("movie", "eye", channels=1024)
    job = myelin.start(cli.write(model), "run", ENDLESS, threads=1)
    with job.connect() as run:
        cli.wait_for_saved("run", 1000)
        for _ in range(6):
            first = run.tick() + 7000
            receipts = [
                run.send("movie", first + index, np.full(1024, index / 2000)) for index in range(2000)
            ]
            time.sleep(0.5)
            (leader, *_) = wait_until(lambda: pids_with_role(run, "input_leader"), "there is a leader")
            if is_early := run.time_until(first) > 0.5:
                os.kill(leader, signal.SIGKILL)
            late = [receipt.result(PATIENCE_S) for receipt in receipts].count("late")
            with promise():
                assert late <= 100 or not is_early
    job.stop()


def test_frames_that_were_sent_ahead_outlive_a_restart_of_all_nodes(cli):
    lab = Lab(cli).start()
    start_run(cli, camera(8192, deadline=70, delay=80))
    cli.wait_for_saved("run", 500)
    run = myelin.connect("run")
    late = []
    for _ in range(4):  # it is a race
        first = run.tick()
        receipts = {
            tick: run.send("camera", tick, np.full(8192, tick % 7)) for tick in range(first, first + 6000, 10)
        }
        receipts[first].result(PATIENCE_S)
        for index in lab.listed:
            lab.kill(index)
        lab.start()
        outcomes = [receipt.result(PATIENCE_S) for receipt in receipts.values()]
        assert "accepted" in outcomes[300:]
        late.append(outcomes[300:].count("late"))
    run.close(flush=False)
    assert min(late) <= 20  # a busy machine may really make them late, but not every time


def test_a_film_that_is_sent_at_once_and_ahead_is_accepted(cli, wired):
    lab = wired(3).start()
    lab.network.limit("robot", 1000, queue_ms=20)  # which carries the film to all three members in 2.5 s
    start_run(cli, camera(65536, deadline=50, delay=100))
    cli.wait_for_saved("run", 500)
    run = connect_from(lab, "robot")
    frame = np.random.default_rng(1).random(65536, np.float32)

    def late_frames():
        first, receipts = run.tick() + 4400, []
        try:
            for index in range(400):
                receipts.append(run.send("camera", first + index, frame))
        except REFUSALS:
            pass  # `send` may say that it cannot take them
        return [receipt.result(PATIENCE_S) for receipt in receipts].count("late")

    for _ in range(4):  # a busy machine may really make them late, but not every time
        if (late := late_frames()) <= 40:
            break
    run.close(flush=False)
    with promise():
        assert late <= 40


def test_a_lesion_that_acted_is_not_called_refused_after_a_short_outage(cli, wired):
    lab = wired(3).start()
    start_run(cli, touch(), "--pace", "lockstep")
    robot = myelin.connect("run")
    robot.step(10)
    experimenter = connect_from(lab, "robot")
    for _ in range(5):
        experimenter.saved()
        time.sleep(1)
        tick = robot.tick() + 100
        lab.network.drop(lab.listed, ["robot"])
        lesion = experimenter.silence("m.cells", tick, until=tick + 100)
        within(5, lambda tick=tick: lesions_at(robot, tick))
        lab.network.drop(["robot"], lab.listed)
        robot.step(70000)
        robot.saved()
        time.sleep(1)
        lab.network.heal()

        told = outcome(lesion)
        if lesions_at(robot, tick) == ["accepted"]:
            with promise():
                assert may_have_acted(told), told
    assert robot.lesions(), "no lesion has reached the log"
    experimenter.close(flush=False)
    robot.close()


def test_accepted_input_is_not_called_refused_after_a_long_outage(cli, wired):
    lab = wired(3).start()
    start_run(cli, touch(deadline=100, delay=200))
    cli.wait_for_saved("run", 500)
    run = connect_from(lab, "robot")
    first = run.tick() + 4000
    samples = {tick: run.send("touch", tick, [1, 2, 3, 4]) for tick in range(first, first + 20)}
    time.sleep(0.3)
    lab.network.drop(lab.listed, ["robot"])
    lesion = run.silence("m.cells", first, until=first + 100)
    time.sleep(0.3)
    lab.network.drop(["robot"], lab.listed)
    time.sleep(65)
    cli.wait_for_saved("run", first + 68000)
    lab.network.heal()

    told = {tick: outcome(receipt) for tick, receipt in samples.items()}
    told_of_lesion = outcome(lesion)
    run.close(flush=False)
    with myelin.connect("run") as reader:
        accepted = [each.tick for each in reader.inputs() if each.status == "accepted"]
        has_acted = lesions_at(reader, first) == ["accepted"]
    assert accepted
    with promise():
        assert [told[tick] for tick in accepted if not may_have_acted(told[tick])] == []
        assert not has_acted or may_have_acted(told_of_lesion), told_of_lesion


def test_a_second_sample_does_not_overtake_the_first(cli):
    lab = Lab(cli).start()
    start_run(cli, touch(64, deadline=100, delay=200))
    cli.wait_for_saved("run", 1000)
    run = myelin.connect("run")
    run.wait_until_running()
    for _ in range(3):
        leader = lab.leader("run")
        last = run.tick() + 7200
        for tick in range(last - 199, last + 1):
            run.send("touch", tick, [1] * 64)
        time.sleep(0.3)
        lab.kill(leader)
        time.sleep(2.5)
        told = outcome(run.send("touch", last, [2] * 64))
        with promise():
            assert told != "accepted"
        lab.start(leader)
        cli.wait_for_saved("run", max(last, run.tick() + 4000))
    run.close(flush=False)


def end_the_lesion():
    with myelin.connect("run") as run:
        return run.silence("m.cells", 100, until=100).result(PATIENCE_S)


def test_interventions_act_in_the_order_of_their_receipts(cli):
    library = shifted_clock.build_library("CLOCK_REALTIME")
    shifted_clock.shift_by(-5)
    with myelin.start(cli.write(touch()), "run", 1000, **LOCKSTEP) as job, job.connect() as run:
        assert run.silence("m.cells", 100).result(PATIENCE_S) == "accepted"
        assert in_own_process(end_the_lesion, LD_PRELOAD=library) == "accepted"
        run.step(1000)
        with promise():
            assert spike_count(run, start=120, follow=False) > 0


def test_a_very_late_sample_gets_its_marker(cli):
    with myelin.start(cli.write(touch()), "run", 200_000, **LOCKSTEP) as job, job.connect() as run:
        run.step(70000)
        run.saved()
        told = outcome(run.send("touch", 5, [1] * 4))
        logged = [(each.tick, each.status) for each in run.inputs()]
    with promise():
        assert (told, logged) == ("late", [(5, "late")])


def test_a_late_sample_gets_its_marker_behind_any_number_of_samples(cli):
    with myelin.start(cli.write(touch()), "run", 200_000, **LOCKSTEP) as job, job.connect() as run:
        run.step(40_000, {"touch": [[1] * 4, None] * 20_000})
        run.step(70_000)
        run.saved()
        told = [outcome(run.send("touch", tick, [1] * 4)) for tick in (1, 1, 0)]
        other = outcome(run.send("touch", 2, [2] * 4))
    with promise():
        assert told == ["late", "late", "accepted"]
        assert isinstance(other, REFUSALS)
        rows = cli.rows("run", "inputs", "--to", 4)
        assert [row["status"] for row in rows] == ["accepted", "late", "accepted"]


def test_a_late_intervention_gets_its_marker_behind_any_number_of_interventions(cli):
    with myelin.start(cli.write(touch()), "run", 200_000, **LOCKSTEP) as job, job.connect() as run:
        for tick in range(10, 4300):
            run.silence("m.cells", tick=tick)
        run.step(72_000)
        run.saved()
        told = outcome(run.silence("m.cells", tick=1))
        with promise():
            assert told == "late"
            assert lesions_at(run, 1) == ["late"]


def test_a_sample_that_comes_after_the_end_is_refused(cli):
    Lab(cli).start()
    start_run(cli, touch(), ticks=500).wait()
    with myelin.connect("run") as run:
        told = outcome(run.send("touch", 499, [1] * 4))
    with promise():
        assert isinstance(told, myelin.RunError) and "ended" in str(told)
        assert cli.rows("run", "inputs") == []


def test_markers_that_come_long_after_their_ticks_are_listed_in_order_and_inherited(cli):
    sample = {"touch": [1] * 4}
    with myelin.start(cli.write(touch()), "run", 150_010, **LOCKSTEP) as job, job.connect() as run:
        for ticks, samples in [(5, sample), (2, {}), (139_993, sample), (1, {}), (9999, sample)]:
            run.step(ticks, samples)
        told = [outcome(run.send("touch", tick, [2] * 4)) for tick in (140_000, 6, 5, 6, 4)]
        run.step(10)
    myelin.fork("run", "fork", 64, 64, pace=False, threads=1)

    with promise():
        assert told[:4] == ["late"] * 4 and isinstance(told[4], myelin.RunError)
        rows = cli.rows("run", "inputs")
        assert [int(row["tick"]) for row in rows] == list(range(150_000))
        assert [row["tick"] for row in rows if row["status"] == "late"] == ["5", "6", "140000"]
        assert cli.rows("fork", "inputs") == rows[:64]


def test_the_input_log_does_not_grow_after_its_follower_has_ended(cli):
    Lab(cli).start()
    command = start_run(cli, touch(deadline=100, delay=200), ticks=2000)
    cli.wait_for_saved("run", 1)
    run = myelin.connect("run")
    followed = finish(begin(cli, "export", "run", "inputs", "--follow"))
    assert followed.returncode == 0, followed.stderr

    called_late = []
    for tick, pause in enumerate((0, 0, 0.05, 0.2, 0.5, 1, 3, 10), start=1900):
        time.sleep(pause)
        try:
            called_late += [tick] if outcome(run.send("touch", tick, [1] * 4), 30) == "late" else []
        except REFUSALS:
            continue
    command.wait()
    run.close(flush=False)

    later = cli.export("run", "inputs")
    with promise():
        assert later == followed.stdout
        assert [tick for tick in called_late if f"{tick}," not in later] == []
