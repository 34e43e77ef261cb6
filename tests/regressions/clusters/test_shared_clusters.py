"""Several runs have a cluster at once, each on its own nodes, and the others wait their turn."""

import getpass
import json

import myelin
import pytest
from commands import ENDLESS, await_verified, begin, kill, run_id
from harness import wait_until
from lab import ON_CLUSTER, Lab
from models import cells
from small_models import pacemaker, placed, ring
from test_rival_launches import start_together


class SharedLab(Lab):
    shared = True
    zones = ""  # a letter for each node

    def write(self, file, key_file):
        path = self.myelin.folder / super().write(f"{file}.new", key_file)
        text = path.read_text()
        for index, zone in enumerate(self.zones):
            text = text.replace(f'name = "n{index}"\n', f'name = "n{index}"\nzone = "{zone}"\n')
        path.write_text(text)
        path.replace(self.myelin.folder / file)  # running commands read it
        return file

    def in_zones(self, zones):
        self.zones = zones
        self.relist(*self.listed)
        return self

    def runs(self):
        return json.loads(self.myelin("cluster", "runs", self.file, "--json").stdout)["runs"]

    def row(self, run):
        (row,) = [row for row in self.runs() if row["id"] == run_id(self.myelin, run)]
        return row

    def nodes_of(self, run):
        return {int(name[1:]) for name in self.row(run)["nodes"]}


def words(out, ticks, *options, model="model.toml"):
    return ["run", model, "--out", out, "--ticks", ticks, *ON_CLUSTER, *options]


def occupy(cli, out, *options, **model):
    command = begin(cli, *words(out, ENDLESS, *options, **model))
    cli.wait_for_saved(out, 64)
    return command


def test_a_run_takes_what_it_needs_in_three_zones_and_a_refusal_names_the_owners(cli):
    lab = SharedLab(cli, 9).in_zones("aaabbbccc").start()
    cli.write(ring(4, 16))
    name = 'a "b"\x1b[2J\n$(c) ü'
    occupy(cli, "first", "--name", name)
    occupy(cli, "second")
    first, second = lab.nodes_of("first"), lab.nodes_of("second")
    assert (len(first), len(second), first & second) == (4, 5, set())
    assert {lab.zones[node] for node in first} == {lab.zones[node] for node in second} == set("abc")
    row = lab.row("first")
    assert (row["name"], row["model"], row["state"]) == (name, "model.toml", "running")
    assert row["user"] == getpass.getuser()

    shown = rf'"a \"b\"\x1b[2J\n$(c) ü" of {row["user"]} (model.toml, started {row["started"]})'
    assert shown in cli(*words("third", 64), status=1).stderr
    assert shown in cli("cluster", "runs", lab.file).stdout
    assert not (cli.folder / "third").exists()
    assert {node["name"] for node in cli.status("first")["nodes"]} == set(row["nodes"])
    assert "lists only 9" in cli(*words("third", 64, "--nodes", 10, "--wait"), status=2).stderr
    assert "--name" in cli(*words("third", 64, "--name", "x" * 201), status=2).stderr


def test_of_launches_in_the_same_moment_as_many_start_as_fit(cli):
    lab = SharedLab(cli, 7).start()
    cli.write(pacemaker())
    begun = start_together(lab, *(words(out, ENDLESS, "--nodes", 3) for out in "abcd"))
    wait_until(lambda: sum(each.process.poll() == 1 for each in begun) >= 2, "two are refused")
    one, other = (out for out, each in zip("abcd", begun, strict=True) if each.process.poll() is None)
    cli.wait_for_saved(one, 64)
    cli.wait_for_saved(other, 64)
    assert len(lab.nodes_of(one) | lab.nodes_of(other)) == 6


def test_waiting_is_first_come_first_served_and_a_dead_command_holds_nothing(cli):
    lab = SharedLab(cli, 6).start()
    cli.write(pacemaker())
    occupy(cli, "first", "--nodes", 3)
    waiting = {}
    for out, nodes in [("dead", 6), ("large", 6), ("small", 3)]:
        waiting[out] = begin(cli, *words(out, ENDLESS, "--nodes", nodes, "--wait", "--name", out))
        waiting[out].wait_for("waiting, since")
    assert {row["name"] for row in lab.runs() if row["state"] == "waiting"} == set(waiting)
    assert "is waiting, and came first" in cli(*words("hasty", 64, "--nodes", 3), status=1).stderr
    kill(waiting["dead"])
    cli("stop", "first")
    cli.wait_for_saved("large", 64)
    assert not (cli.folder / "small").exists()
    cli("stop", "large")
    cli.wait_for_saved("small", 64)


def test_resume_replay_and_fork_find_or_wait_for_their_nodes(cli):
    lab = SharedLab(cli, 6).start()
    cli.write(ring(2, 16))
    cli(*words("old", 200, "--nodes", 3, "--pace", "off"))
    own = lab.nodes_of("old")
    pins = [min(own), min(lab.others(*own))]
    cli.write(placed("m", pins, cells("p", 4, "IF_curr_exp")), "pinned.toml")
    occupy(cli, "other", "--nodes", 3, model="pinned.toml")
    cli("replay", "old", "--out", "again", *ON_CLUSTER)
    assert cli.digest("again") == cli.digest("old")
    cli("fork", "old", "--at", 100, "--ticks", 400, "--pace", "off", "--out", "fork", *ON_CLUSTER)

    assert run_id(cli, "other") in cli("resume", "old", "--ticks", 400, status=1).stderr
    resumed = begin(cli, "resume", "old", "--ticks", 400, "--wait")
    resumed.wait_for("waiting, since")
    cli("stop", "other")
    resumed.wait()
    assert cli.digest("old") == cli.digest("fork")
    await_verified(cli, "old")


def test_a_sweep_fills_the_cluster(cli):
    lab = SharedLab(cli, 6).start()
    model = cli.write(ring(2, 16))

    def start(seed, ticks, **options):
        return myelin.start(model, f"s{seed}", ticks, cluster=lab.file, nodes=3, seed=seed, **options)

    endless = [start(100, ENDLESS, name="--long")]
    cli.wait_for_saved("s100", 64)
    for job in [start(seed, 96, wait=True, pace=False) for seed in range(4)]:
        job.wait()
    endless.append(start(101, ENDLESS, wait=True))
    with pytest.raises(myelin.RunError, match='"--long"'):
        start(102, 96)
    for job in endless:
        job.stop()
    assert cli.digest("s3") == cli.digest(cli.run(model, "alone", 96, "--seed", 3))


def test_a_run_that_loses_a_node_takes_an_idle_one_of_that_zone(cli):
    lab = SharedLab(cli, 6).in_zones("abcabc").start()
    cli.write(pacemaker())
    occupy(cli, "run", "--nodes", 3)
    lost = max(lab.nodes_of("run"))
    lab.kill(lost)
    wait_until(lambda: (lost + 3) % 6 in lab.with_role("run", "input_log"), "its neighbour has the seat")
    wait_until(lambda: lab.has_three_voters("run"), "all three vote")
