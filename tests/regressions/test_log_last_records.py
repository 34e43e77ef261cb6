"""Entries that counted just before a power cut, though a disk had yet to mark them as committed."""

import os
import shutil
import signal
from pathlib import Path

import myelin
from bad_disks import flip, records
from commands import ENDLESS, attempt, await_folder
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


def test_a_local_run_is_read_whole_though_one_logs_last_record_is_damaged(cli):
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
    mark = b"\xcd" + seen.to_bytes(2)
    for log in Path("run").glob("nodes/node[01]/*/input-log/input.log"):
        # Of the records that name the tick, the save is the longest.
        end = sum(max((len(record), at) for at, record in records(log) if mark in record))
        os.truncate(log, end)
    flip(log, end - 1)
    with promise():
        assert len(cli.rows("run", "actuators")) == seen
