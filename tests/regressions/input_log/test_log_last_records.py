"""Entries that counted just before a power cut, though a disk had yet to mark them as committed."""

import os
import re
import shutil
import signal
from pathlib import Path

import myelin
from bad_disks import flip, records, with_fault
from commands import ENDLESS, attempt, await_folder, begin, within
from harness import PATIENCE_S, wait_until
from small_models import rover_ring
from stale_nodes import extend_and_lose, finished_at_1000
from verdict import promise


def test_a_member_that_died_just_after_it_synced_a_reopening_shows_that_to_readers(cli):
    lab = finished_at_1000(cli, 3, homes=(0, 1))
    lab.shut_down()
    for folder in (lab.data(0), lab.data(2), Path("run")):
        shutil.copytree(folder, f"old-{folder.name}")
    lab.start()
    extend_and_lose(lab, 2)
    digest = cli.digest("run")
    lab.cut_power()
    log = lab.input_log(2)
    new_end = b"\xce" + ENDLESS.to_bytes(4)  # in MessagePack
    synced = log.read_bytes()[: next(at + len(record) for at, record in records(log) if new_end in record)]
    for index in (0, 2):
        lab.lose_disk(index)
        shutil.move(f"old-{lab.data(index).name}", lab.data(index))
    log.write_bytes(synced)
    lab.start(0, 2)
    read = attempt(cli, "digest", "old-run")
    with promise():
        assert "--without n1" in read.stderr or read.stdout == digest


def cut_power_before_any_mark(cli):
    """Leaves a local run's last save on node0 and node1, as their last record. Gives it and both logs."""
    model = cli.write(rover_ring(2, 64, deadline=3, delay=8))
    cli.start("run", model, "--out", "run", "--ticks", ENDLESS, "--pace", "lockstep", "--threads", 1)
    await_folder(cli, "run")
    with myelin.connect("run") as robot:
        robot.step(100)
        os.kill(cli.status("run")["nodes"][2]["pid"], signal.SIGSTOP)
        for steps in (200, 10):
            robot.step(steps)
            seen = robot.saved()
    cli.end_all()
    # The power cut is moved back to the first moment at which the last save was on two disks.
    for outcome in Path("run").glob("nodes/*/*/outcome"):
        outcome.unlink()
    # In MessagePack: an entry of kind 4, whose first two fields are the save's first tick and its end.
    array, number = rb"(?:[\x90-\x9f]|\xdc..)", rb"(?:[\x00-\x7f]|\xcc.|\xcd..)"
    save = re.compile(rb"\x92\x04" + array + number + rb"\xcd" + re.escape(seen.to_bytes(2)), re.S)
    logs = sorted(Path("run").glob("nodes/node[01]/*/input-log/input.log"))
    for log in logs:
        os.truncate(log, next(at + len(record) for at, record in records(log) if save.search(record)))
    return seen, logs


def test_a_local_run_is_read_whole_though_one_logs_last_record_is_damaged(cli):
    seen, (_, log) = cut_power_before_any_mark(cli)
    flip(log, log.stat().st_size - 1)
    with promise():
        assert len(cli.rows("run", "actuators")) == seen


def leave_a_save_on_one_disk(cli):
    seen, (last, set_back) = cut_power_before_any_mark(cli)
    at, record = records(set_back)[-2]
    os.truncate(set_back, at + len(record))
    return seen, last


def test_a_save_that_is_left_on_one_disk_is_read_and_outlives_that_log_too(cli):
    seen, last = leave_a_save_on_one_disk(cli)
    with promise():
        assert len(cli.rows("run", "actuators")) == seen
        last.unlink()
        assert len(cli.rows("run", "actuators")) == seen
        cli("stop", "run")
        assert len(cli.rows("run", "actuators")) == seen


def test_a_reader_names_a_disk_that_hangs_while_it_copies_such_a_save(cli):
    leave_a_save_on_one_disk(cli)
    read = begin(with_fault(cli, "rename", "delay_enter=1000s", everywhere=False), "digest", "run")
    with promise():
        assert within(PATIENCE_S, lambda: "waiting for disks that do not answer: node" in read.stderr())


def test_an_ended_runs_events_are_the_same_from_an_old_disk_and_a_member_that_was_away(cli):
    lab = finished_at_1000(cli, 3, homes=(0, 1))
    lab.shut_down()
    shutil.copytree(lab.data(0), "old")
    lab.start()
    wait_until(lambda: lab.has_three_voters("run"), "all members vote")
    lab.kill(2)
    for index in (0, 1):
        log = lab.input_log(index)
        wait_until(lambda log=log: b"n2 failed" in log.read_bytes(), "the failure is logged")
    events = cli.export("run", "events")
    lab.cut_power()
    lab.lose_disk(0)
    shutil.move("old", lab.data(0))
    lab.start(0, 2)
    with promise():
        assert cli.export("run", "events") == events
