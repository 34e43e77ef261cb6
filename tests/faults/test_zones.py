"""A zone is a unit of failure."""

import json
import os
import shutil
from pathlib import Path

import pytest
from cluster import Cluster
from harness import REPOSITORY, Myelin, wait_until

STRETCH = 500  # ticks
ENDLESS = 10**8
TWO_MODULES = """
stimulus = [{to = "a", poisson = {rate = 1700.0, weight = 0.02}}]
projection = [{from = "a", to = "b", connect = {fixed_outdegree = 4}, weight = 0.5, delay = 20}]
[[module]]
name = "a"
population = [{name = "p", size = 32, cell = "IF_curr_exp", params = {cm = 0.25}}]
[[module]]
name = "b"
population = [{name = "p", size = 32, cell = "IF_curr_exp", params = {cm = 0.25}}]
"""


class ZonedCluster(Cluster):
    """`zones` has a letter for each node. The run is named "run"."""

    def __init__(self, myelin, zones):
        self.zones = zones
        super().__init__(myelin, len(zones))

    def write(self, file, key_file):
        text = (self.myelin.folder / super().write(file, key_file)).read_text()
        for index, zone in enumerate(self.zones):
            text = text.replace(f'"n{index}"\n', f'"n{index}"\nzone = "{zone}"\n')
        return self.myelin.write(text, file)

    def rezone(self, zones):
        self.kill()
        self.zones = zones
        self.write(self.file, "cluster.key")
        self.start()

    def in_zone(self, zone):
        return [index for index, own in enumerate(self.zones) if own == zone]

    def wipe(self, zone):
        self.kill(*self.in_zone(zone))
        for index in self.in_zone(zone):
            shutil.rmtree(self.myelin.folder / f"data{index}")

    def until(self, what, condition):
        def status_if_so():
            result = self.myelin("status", "run", "--json", status=None)
            return result.returncode == 0 and condition(status := json.loads(result.stdout)) and status

        return wait_until(status_if_so, what)

    def until_saving(self):
        goal = self.until("ticks are saved", lambda status: status["saved_ticks"])["saved_ticks"] + STRETCH
        return self.until("more are saved", lambda status: status["saved_ticks"] >= goal)["saved_ticks"]

    def until_verified(self):
        wait_until(lambda: self.myelin("verify", "run", status=None).returncode == 0, "verify passes")

    def until_spread(self):
        """The members are in as many zones as there are, and each module has two holders in two."""

        def held(node):
            """The planner may cut a module into parts, each with holders of its own."""
            parts = node.get("parts", [])
            return {*parts, *(set(node["modules"]) - {part.partition("[")[0] for part in parts})}

        def is_spread(status):
            nodes = list(zip(self.zones, status["nodes"], strict=True))
            seats = {zone for zone, node in nodes if "input_log" in node["roles"]}
            modules = {module for _, node in nodes for module in held(node)}
            holders = [[zone for zone, node in nodes if module in held(node)] for module in modules]
            return (
                not status["degraded"]
                and len(seats) == min(3, len(set(self.zones)))
                and all(len(zones) == len(set(zones)) == 2 for zones in holders)
            )

        self.until("seats and holders are in different zones", is_spread)
        self.until_verified()


@pytest.fixture
def myelin(tmp_path):
    driver = Myelin(Path(os.environ.get("MYELIN", REPOSITORY / "build" / "myelin")).resolve(), tmp_path)
    yield driver
    driver.end_all()


@pytest.fixture
def zoned(myelin):
    return lambda zones: ZonedCluster(myelin, zones).start()


def members(status):
    return [index for index, node in enumerate(status["nodes"]) if "input_log" in node["roles"]]


def same(one, other):
    """Keeps pytest from working out the difference of megabytes."""
    return one == other


@pytest.mark.whole_brain
def test_the_lab_outlasts_rolling_restarts_a_wiped_zone_and_a_power_cut(myelin, zoned):
    cluster = zoned("abcabcabc")
    model = myelin.workload("lab")
    command = myelin.start(
        "run", model, "--out", "run", "--ticks", ENDLESS, "--rover", "--cluster", cluster.file
    )
    cluster.until_saving()
    followed = myelin.folder / "followed.csv"
    with followed.open("w") as output:
        follower = myelin.start("export", "run", "spikes", "--follow", stdout=output)

    for index in range(9):
        cluster.until("all is well", lambda status: not status["degraded"])
        cluster.kill(index)
        cluster.until(
            "its work has moved",
            lambda status, index=index: not (status["nodes"][index]["computes"] or index in members(status)),
        )
        cluster.start(index)
    cluster.until_spread()

    nodes = myelin.status("run")["nodes"]
    lost = next((node["zone"] for node in nodes if "input_leader" in node["roles"]), "a")
    cluster.wipe(lost)
    cluster.until_saving()
    cluster.until("status names a zone at risk", lambda status: status["zones_at_risk"])
    myelin("verify", "run", status=1)
    cluster.start(*cluster.in_zone(lost))
    cluster.until_spread()

    before_the_cut = cluster.until_saving()
    command.process.kill()
    command.process.wait()
    cluster.kill()
    cluster.start()
    command = myelin.start("resume", "run")
    assert cluster.until_saving() > before_the_cut
    cluster.until_spread()
    myelin("stop", "run")
    command.wait(status=1)
    follower.wait()
    cluster.until_verified()

    assert same(followed.read_text(), myelin.export("run", "spikes"))
    assert myelin.report("run")["inputs_accepted"] > 0
    myelin("replay", "run", "--out", "again", "--threads", 1)
    for table in ("spikes", "inputs", "actuators"):
        assert same(myelin.export("again", table), myelin.export("run", table)), table


def test_two_zones_are_told_what_each_ones_loss_would_cost(myelin, zoned):
    cluster = zoned("aaabb")
    model = myelin.write(TWO_MODULES)
    myelin.start("run", model, "--out", "run", "--ticks", ENDLESS, "--cluster", cluster.file)
    cluster.until_saving()
    cluster.until_spread()
    status = cluster.until("all is well", lambda status: not status["degraded"])
    seats = [cluster.zones[index] for index in members(status)]
    lesser, greater = sorted("ab", key=seats.count)
    assert [(risk["zone"], risk["lasting"]) for risk in status["zones_at_risk"]] == [(greater, True)]
    assert f'too few zones: the loss of zone "{greater}"' in myelin("verify", "run").stdout

    cluster.wipe(lesser)
    cluster.until_saving()
    status = cluster.until("there are two copies", lambda status: not status["short_of_copies"])
    warning = f'the loss of zone "{greater}" would cost saved ticks'
    assert any(warning in line for line in status["degraded"])
    assert warning in myelin("verify", "run", status=1).stdout
    cluster.start(*cluster.in_zone(lesser))
    cluster.until_spread()


def test_a_stored_run_follows_zones_that_are_named_later(myelin, zoned):
    cluster = zoned("aaaaaa")
    model = myelin.write(TWO_MODULES)
    myelin.run(model, "run", 5000, "--cluster", cluster.file)
    assert 'too few zones: the loss of zone "a"' in myelin("verify", "run").stdout
    record = myelin.export("run", "spikes")
    status = myelin.status("run")
    myelin.run(model, "later", 100, "--cluster", cluster.file)

    others = iter("bcbc")
    cluster.rezone(["a" if "a" in node["modules"] else next(others) for node in status["nodes"]])
    cluster.until_verified()
    cluster.wipe("a")
    cluster.start(*cluster.in_zone("a"))
    cluster.until_verified()
    assert same(myelin.export("run", "spikes"), record)

    myelin("resume", "run", "--ticks", 10000)
    cluster.until_spread()


@pytest.mark.parametrize("command", ["run", "fork"])
def test_a_zone_that_was_down_at_the_start_gets_its_seat(myelin, zoned, command):
    cluster = zoned("aabbc")
    model = myelin.write(TWO_MODULES)
    source = [model] if command == "run" else [myelin.run(model, "parent", 100), "--at", 100]
    cluster.kill(4)
    myelin.start(command, *source, "--out", "run", "--ticks", ENDLESS, "--cluster", cluster.file)
    cluster.until_saving()
    cluster.start(4)
    cluster.until_spread()


def test_verify_waits_for_the_seat_of_an_ended_run_to_go_back(myelin, zoned):
    cluster = zoned("aabc")
    myelin.run(myelin.write(TWO_MODULES), "run", STRETCH, "--cluster", cluster.file)
    record = myelin.export("run", "spikes")
    cluster.kill(3)
    cluster.until("zone a has two seats", lambda status: members(status) == [0, 1, 2])
    cluster.until_verified()
    assert 'zone "a" has two of the input log' in myelin("verify", "run").stderr
    cluster.start(3)
    cluster.until("zone c is back", lambda status: not status["degraded"])
    cluster.until_verified()
    cluster.wipe("a")
    assert same(myelin.export("run", "spikes"), record)


def test_verify_gives_a_zone_its_seat_in_an_earlier_run_while_another_is_going(myelin, zoned):
    cluster = zoned("aabc")
    model = myelin.write(TWO_MODULES)
    myelin.run(model, "run", STRETCH, "--cluster", cluster.file)
    record = myelin.export("run", "spikes")
    cluster.kill(3)
    cluster.until("zone a has two seats", lambda status: members(status) == [0, 1, 2])
    cluster.until_verified()
    later = myelin.start("run", model, "--out", "later", "--ticks", 1_000_000, "--cluster", cluster.file)
    myelin.wait_for_saved("later", 1)
    cluster.start(3)
    wait_until(lambda: not myelin.status("later")["degraded"], "zone c is back")
    cluster.until_verified()
    myelin("stop", "later")
    later.process.wait()
    cluster.wipe("a")
    assert same(myelin.export("run", "spikes"), record)
