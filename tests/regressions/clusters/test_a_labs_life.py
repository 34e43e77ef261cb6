"""The whole brain with its rover outlives every machine, a power cut, and an old folder and cluster file."""

import json
import shutil
import threading
import time

import myelin
import pytest
from commands import attempt, await_verified, begin, finish
from lab import ON_CLUSTER
from log_histories import TICK_COLUMN, Given
from small_models import sensor
from test_drains import add, remove
from test_shared_clusters import SharedLab, occupy

pytestmark = pytest.mark.race  # the paced brain has to keep up


def feed(receipts, done):
    with myelin.connect("run") as run:
        while not done.wait(0.01):
            try:
                tick = run.tick() + 5
                receipts.setdefault(tick, run.send("touch", tick, [tick % 7]))
            except myelin.RunError:
                pass
        for tick, receipt in list(receipts.items()):
            try:
                receipts[tick] = receipt.result(0)
            except (myelin.RunError, TimeoutError):
                del receipts[tick]


def test_nothing_that_clients_were_given_is_lost(cli):
    lab = SharedLab(cli, 12).in_zones("abc" * 4)
    lab.relist(*range(6))
    lab.start()
    model = (cli.folder / cli.workload()).read_text()
    cli.write(model + sensor("touch", "retina0.out[0:128]", 15, 20, channels=1, gain=0.01))
    occupy(cli, "run", "--rover")
    shutil.copytree("run", "older")
    old_file = (cli.folder / lab.file).read_text()
    followers = {table: begin(cli, "export", "run", table, "--follow") for table in TICK_COLUMN}
    receipts, done = {}, threading.Event()
    robot = threading.Thread(target=feed, args=(receipts, done), daemon=True)
    robot.start()

    for old in range(6):
        add(lab, old + 6)
        if old == 2:
            mixed_file = (cli.folder / lab.file).read_text()
        remove(lab, old)
    cli("cluster", "up", lab.file)
    replaced = cli.status("run")["saved_ticks"]
    cli.wait_for_saved("run", replaced + 2000)
    lab.cut_power()
    done.set()
    robot.join()
    given = Given.of({table: finish(each).stdout for table, each in followers.items()}, but_last=1)
    assert given.end > replaced and max(receipts) > replaced

    lab.start()
    present_file = (cli.folder / lab.file).read_text()
    for text in (old_file, mixed_file):
        (cli.folder / lab.file).write_text(text)
        for command in (("resume", "older", "--ticks", given.end + 1000), ("stop", "older")):
            began, result = time.monotonic(), attempt(cli, *command)
            print(command, f"{time.monotonic() - began:.1f} s:", result.returncode, result.stderr[-400:])
            assert result.returncode in (0, 1)
    (cli.folder / lab.file).write_text(present_file)
    cli("stop", "older")
    cli("resume", "older", "--ticks", cli.status("older")["saved_ticks"] + 2000)
    await_verified(cli, "run")

    record = {table: cli.export("run", table) for table in TICK_COLUMN}
    assert [given.first_wrong_tick(table, text) for table, text in record.items()] == [None, None]
    rows = [row.split(",") for row in record["inputs"].splitlines()]
    logged = {int(row[1]): row[2] for row in rows if row[0] == "touch"}
    assert {tick: logged.get(tick) for tick in receipts} == receipts
    rover = json.loads((cli.folder / "run/rover.json").read_text())
    assert sum(row[0] == "range" and row[2] == "accepted" for row in rows) >= rover["samples_accepted"] > 0
    cli("replay", "run", "--out", "again", *ON_CLUSTER)
    assert cli.digest("again") == cli.digest("run") == cli.digest("older")
    print(f"{given.end} ticks followed, {len(receipts)} receipts, rover {rover['samples_accepted']}")
