"""`reclaim --undo` takes back a `stop` that gave good disks up."""

import re
import shutil

from commands import await_verified, run_id
from harness import wait_until
from lab import without
from stale_nodes import extend, finished_at_1000


def test_a_stop_that_gave_good_disks_up_is_undone(cli):
    lab = finished_at_1000(cli, 4, homes=(0, 1))
    lab.shut_down()
    for index in (2, 3):
        shutil.copytree(lab.data(index), f"old{index}")
    lab.start(0, 1, 2)
    extend(cli, 4500)
    digest = cli.digest("run")
    lab.shut_down()
    for index in (2, 3):
        lab.lose_disk(index)
        shutil.move(f"old{index}", lab.data(index))
    shutil.copytree("run", "before")
    lab.start(2, 3)
    cli("stop", "run", *without(0, 1))
    lab.start(0, 1)
    lineages = [lab.data(index) / run_id(cli, "run") / "lineage" for index in range(4)]
    wait_until(lambda: len({file.exists() and file.read_bytes() for file in lineages}) == 1, "all follow")
    assert any(lab.data(0).glob("*/record/*/*/*.given-up-*"))
    await_verified(cli, "run")
    cli("resume", "run", "--ticks", 1100)

    data = ("--data", *map(lab.data, range(4)))
    assert "stop all nodes first" in cli("reclaim", "run", *data, status=2).stderr
    lab.shut_down()
    shutil.copytree(lab.data(2), "before_the_undo")
    assert "--undo" not in cli("reclaim", "run", "--data", lab.data(2)).stderr
    number = re.search(r"from 1000 on; `--undo (\d+)`", cli("reclaim", "run", *data).stderr)[1]
    assert "ticks 1000 to 1099" in cli("reclaim", "run", *data, "--undo", number, status=2).stderr
    log = lab.data(2) / run_id(cli, "run") / "input-log/input.log"
    log.rename("input.log")
    log.mkdir()
    refused = cli("reclaim", "run", "--data", lab.data(2), "--undo", number, status=1)
    assert "cannot tell how far this disk has saved" in refused.stderr
    log.rmdir()
    shutil.move("input.log", log)
    for folder in ("before", "run"):
        cli("reclaim", folder, *data, "--undo", number, "--yes")
    lab.start()
    for folder in ("before", "run"):
        await_verified(cli, folder)
        assert cli.digest(folder) == digest

    lab.shut_down()
    lab.lose_disk(2)
    shutil.move("before_the_undo", lab.data(2))
    lab.start()
    assert "ok:" not in cli("verify", "run", status=None).stdout
    lab.shut_down()
    lab.lose_disk(2)
    lab.start()
    await_verified(cli, "run")
    assert cli.digest("run") == digest
