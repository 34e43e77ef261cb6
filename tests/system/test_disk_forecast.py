"""`check`, `run` and `status` say when the disks will be full."""

import json
import signal

import pytest
from cluster import Cluster
from harness import wait_until

NEVER = 10**12
SOURCES = """seed = 1
[[module]]
name = "m"
population = [
  {name = "read", size = 20000, cell = "SpikeSourcePoisson", params = {rate = 20.0}},
  {name = "unread", size = 20000, cell = "SpikeSourcePoisson", params = {rate = 20.0}, record = false},
]
"""


@pytest.mark.race
def test_check_predicts_the_size_of_the_record(myelin):
    model = myelin.write(SOURCES)
    disks = json.loads(myelin("check", model, "--json", "--split", "off").stdout)["disks"]
    assert "Disks: all copies of the record take" in myelin("check", model).stdout
    assert "is full" not in myelin("run", model, "--out", "run", "--ticks", 8192, "--pace", "off").stderr
    stored = sum(file.stat().st_size for file in myelin.folder.glob("run/nodes/*/*/record/[0-9]*/*/*"))
    assert disks["bytes_per_s"] == pytest.approx(stored / 8.192, rel=0.1)
    assert disks["first_full"] is None


def test_check_names_the_first_full_disk_of_a_cluster(myelin):
    Cluster(myelin).start()
    arguments = ("check", myelin.write(SOURCES), "--cluster", "cluster.toml")
    assert json.loads(myelin(*arguments, "--json").stdout)["disks"]["first_full"]["in_ticks"] > 8192
    assert " is full in " in myelin(*arguments).stdout


def test_a_run_that_cannot_fit_says_so_and_starts(myelin):
    command = myelin.start("run", myelin.write(SOURCES), "--out", "run", "--ticks", NEVER, "--pace", "off")
    command.wait_for("That is before the run's end: make room")
    myelin.wait_for_saved("run", 5000)
    forecast = wait_until(lambda: myelin.status("run").get("first_full_disk"), "a forecast")
    assert forecast["before_end"] and 0 < forecast["in_ticks"] < NEVER
    assert "disks: the disk of node" in myelin("status", "run").stdout
    command.signal(signal.SIGINT)
    command.process.wait()
    assert myelin.status("run")["saved_ticks"] >= 5000
