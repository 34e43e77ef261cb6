"""Histories of a run on real nodes. Its rover is paced, so a tick that is computed anew has other samples."""

import shutil
import time
from typing import NamedTuple

from commands import attempt, await_folder, await_verified, begin, finish, saved_if_any
from harness import wait_until
from lab import ON_CLUSTER, Lab, without
from models import cells, projection
from small_models import actuator, placed, sensor

TICK_COLUMN = {"spikes": 0, "inputs": 1}


class Refused(Exception):
    """The program will not make this history, and so cannot get it wrong."""


def rows_of(table, text):
    """Each whole line but the header, with its tick."""
    return {(int(row.split(",")[TICK_COLUMN[table]]), row) for row in text.split("\n")[1:-1]}


class Given(NamedTuple):
    """What clients have got of the ticks before `end`."""

    end: int
    tables: dict

    @classmethod
    def of(cls, texts, but_last=0):
        tables = {table: rows_of(table, text) for table, text in texts.items()}
        end = max(tables["spikes"])[0] + 1 - but_last
        return cls(end, {table: {row for row in rows if row[0] < end} for table, rows in tables.items()})

    def first_wrong_tick(self, table, text):
        """None if `text` has all of that table. It may add later ticks, and inputs that were not sealed."""
        got = rows_of(table, text)
        wrong = self.tables[table] - got
        if table == "spikes":
            wrong |= {row for row in got - self.tables[table] if row[0] < self.end}
        return min(wrong)[0] if wrong else None


class History(Lab):
    """The input log begins on n0, n1 and n2. One more machine than `size` is kept in stock."""

    def __init__(self, cli, size):
        super().__init__(cli, size + 1)
        self.cli = cli
        self.relist(*range(size))

    def begin(self, ticks, homes=((0, 2), (1, 2))):
        steady = cells("p", 16, "IF_curr_exp", i_offset=1.0)
        model = placed("m", homes[0], steady) + placed("k", homes[1], steady)
        model += projection("m", "k", {"fixed_outdegree": 4}, 0.5, 10)
        model += sensor("range", "m", 15, 20, channels=4, gain=1.0) + actuator("wheels", "k")
        self.start(0, 1, 2)
        options = ["--out", "run", "--ticks", ticks, "--rover", *ON_CLUSTER]
        self.command = self.cli.start("run", self.cli.write(model), *options)
        await_folder(self.cli, "run")
        self.start_all_but()

    def start_all_but(self, *away):
        for index in self.others(*away, *self.nodes):
            self.start(index)

    def run(self, ticks, **options):
        self.begin(ticks, **options)
        self.command.wait()
        time.sleep(1)  # for the nodes to store the end

    def run_another(self, out):
        self.cli("run", "model.toml", "--out", out, "--ticks", 100, *ON_CLUSTER)

    def order(self, *arguments):
        if attempt(self.cli, *arguments).returncode != 0:
            raise Refused

    def without_those_down(self):
        return without(*self.others(*self.nodes))

    def resume(self, ticks):
        self.order("resume", "run", "--ticks", ticks, *self.without_those_down())

    def go_on(self, ticks):
        """Waits for so many more saved ticks, and gives the saved mark."""
        goal = saved_if_any(self.cli, "run") + ticks

        def has_ended_or_saved():
            return self.command.process.poll() is not None or saved_if_any(self.cli, "run") >= goal

        wait_until(has_ended_or_saved, f"{goal} ticks are saved")
        if self.command.process.poll() is not None:
            raise Refused
        return goal

    def down(self, *indices):
        for index in indices:
            self.kill(index)
            time.sleep(0.3)

    def copy_folder(self):
        shutil.copytree("run", "older")

    def read(self):
        await_verified(self.cli, "run")
        return Given.of({table: self.cli.export("run", table) for table in TICK_COLUMN})

    def resume_until_power_cut(self, ticks):
        self.command = self.cli.start("resume", "run", "--ticks", 60000, *self.without_those_down())
        self.go_on(ticks - 500)
        followers = {table: begin(self.cli, "export", "run", table, "--follow") for table in TICK_COLUMN}
        self.go_on(500)
        wait_until(lambda: followers["spikes"].output.read_text().count("\n") > 100, "a follower has spikes")
        self.cut_power()
        texts = {table: finish(follower).stdout for table, follower in followers.items()}
        return Given.of(texts, but_last=1)  # its last tick may be cut off


def extended_without_one(cli):
    history = History(cli, 3)
    history.run(1000)
    history.down(2)
    history.resume(5000)
    return history, history.read()


def halted_without_one(cli):
    history = History(cli, 3)
    history.run(1000)
    history.down(2)
    return history, history.resume_until_power_cut(3500)


def halted_twice(cli):
    history = History(cli, 3)
    history.begin(60000)
    history.go_on(1000)
    history.cut_power()
    history.start(0, 1)
    return history, history.resume_until_power_cut(2000)


def extended_without_two(cli):
    history = History(cli, 4)
    history.run(1000)
    history.down(3, 2)
    history.resume(3000)
    return history, history.read()


def extended_between_other_runs(cli):
    history = History(cli, 4)
    history.run(1000)
    history.run_another("second")
    history.down(3, 2)
    history.resume(5000)
    history.run_another("third")
    return history, history.read()


def extended_in_two_steps(cli):
    history = History(cli, 4)
    history.run(1000)
    history.down(2)
    history.resume(3500)
    history.down(0)
    history.resume(5000)
    return history, history.read()


def seat_given_to_a_dead_node(cli):
    history = History(cli, 4)
    history.begin(60000)
    history.go_on(1000)
    history.down(2, 3)
    saved = history.go_on(2500)
    history.cut_power()
    history.start(1, 3)
    history.resume(max(saved, saved_if_any(cli, "run")) + 2500)
    return history, history.read()


def given_up_and_then_extended(cli):
    history = History(cli, 4)
    history.begin(60000)
    saved = history.go_on(1000)
    history.cut_power()
    history.start(2, 3)
    cli("stop", "run", status=1)
    history.down(3, 2)
    history.start(0, 1)
    history.resume(max(saved, saved_if_any(cli, "run")) + 3000)
    return history, history.read()


def extended_without_three(cli):
    history = History(cli, 5)
    history.run(1000)
    history.copy_folder()
    history.down(4, 3, 2)
    history.resume(3000)
    return history, history.read()


def halted_without_three(cli):
    history = History(cli, 5)
    history.run(1000)
    history.down(2, 3, 4)
    return history, history.resume_until_power_cut(2000)


def machine_listed_again(cli):
    history = History(cli, 5)
    history.run(1000, homes=((3, 4), (3, 4)))
    history.down(0, 2)
    history.kill()
    history.relist(0, 1, 3, 4)
    history.start(1, 3, 4)
    history.resume(3000)
    history.kill()
    history.relist(0, 1, 2, 3, 4)
    history.start(1, 3, 4)
    return history, history.read()
