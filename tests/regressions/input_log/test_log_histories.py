"""Wherever a run ends, and whichever nodes answer, no command takes back what clients were given.

After a history, some nodes are away with their disks intact, and at most one has lost data. One action is
taken, which may refuse or wait, and then every node comes back.
"""

import re
import shutil
import time

import log_histories as histories
import pytest
from bad_disks import flip_at_share
from commands import attempt, begin, ends_within, finish, run_id, saved_if_any, within
from log_histories import TICK_COLUMN, Given
from verdict import promise


def intact(lab):
    pass


def older_folder(lab):
    shutil.rmtree("run")
    shutil.move("older", "run")


def emptied(index):
    def empty(lab):
        lab.lose_disk(index)

    return empty


def replaced(index):
    def replace(lab):
        lab.lose_disk(index)
        lab.relist(*lab.others(index), len(lab.listed))

    return replace


def damaged(index, files, share):
    def damage(lab):
        for file in (lab.data(index) / run_id(lab.cli, "run")).glob(files):
            if file.is_file() and file.name != "setup" and file.stat().st_size:
                flip_at_share(file, share)

    return damage


class Trial:
    def __init__(self, lab, given):
        self.lab, self.cli, self.given = lab, lab.cli, given
        self.waiting = None
        self.refusal = ""

    def read(self, run="run"):
        """Checks what can be read. Gives both tables, or None after a refusal or a warning."""
        commands = {table: begin(self.cli, "export", run, table) for table in TICK_COLUMN}
        texts = {}
        for table, command in commands.items():
            result = finish(command)
            wrong = self.given.first_wrong_tick(table, result.stdout)
            with promise():
                assert result.returncode is not None
                assert wrong is None or result.returncode or result.stderr, (
                    f"{table} are wrong at tick {wrong}"
                )
            if result.returncode == 0 and wrong is None:
                texts[table] = result.stdout
            self.refusal = result.stderr or self.refusal
        return texts if len(texts) == len(commands) else None

    def gather(self):
        self.order(["gather", "run", "--out", "gathered"], lambda _: self.read("gathered"))

    def stop(self, *options):
        def judge(result):  # any further line is a warning
            if found := re.fullmatch(r"stopped at saved tick (\d+)", (result.stdout + result.stderr).strip()):
                with promise():
                    assert int(found[1]) >= self.given.end

        self.order(["stop", "run", *options], judge)

    def stop_without_n0(self):
        """A file that lacks a member of a halted run does not give it up."""
        self.lab.start_all_but()
        if self.waiting:
            self.settle()
        self.stop("--without", "n0")

    def resume(self):
        def judge(_):
            if texts := self.read():
                self.given = Given.of(texts)

        self.order(["resume", "run", "--ticks", self.given.end + 700], judge)

    def await_repair(self):
        time.sleep(9)  # for it to give up on a silent node, and copy

    def order(self, arguments, judge):
        """Judges a command that succeeds: now if it ends, or else once the nodes are back."""
        self.waiting = begin(self.cli, *arguments), judge
        if ends_within(25, self.waiting[0]):
            self.settle()

    def settle(self):
        (command, judge), self.waiting = self.waiting, None
        result = finish(command)
        with promise():
            assert result.returncode is not None, result.args
        if result.returncode == 0:
            judge(result)

    def resumes_to(self, end):
        result = attempt(self.cli, "resume", "run", "--ticks", end)
        self.refusal = result.stderr
        if result.returncode != 0 and "`myelin stop`" in result.stderr:
            attempt(self.cli, "stop", "run")  # as it advises
        return result.returncode == 0

    def recover(self):
        self.lab.start_all_but()
        if self.waiting:
            self.settle()
        time.sleep(1)
        with promise():
            assert within(40, self.read), self.refusal
            end = max(saved_if_any(self.cli, "run"), self.given.end) + 700
            assert within(40, lambda: self.resumes_to(end)), self.refusal
            assert within(40, self.read), self.refusal
            assert [index for index, node in self.lab.nodes.items() if node.process.poll() is not None] == []


def situation(history, away, loss, *actions):
    name = "-".join(each.__name__ for each in (history, loss, *actions))
    return pytest.param(history, away, loss, actions, id=name)


SITUATIONS = [
    situation(histories.seat_given_to_a_dead_node, [1], emptied(3), Trial.resume),
    situation(histories.extended_without_two, [1], emptied(0), Trial.resume),
    situation(histories.halted_without_three, [1], emptied(0), Trial.resume),
    situation(histories.extended_without_two, [1], replaced(0), Trial.resume),
    situation(histories.extended_without_two, [1], replaced(0), Trial.read),
    situation(histories.halted_twice, [0], damaged(1, "input-log/*", 3 / 4), Trial.stop),
    situation(
        histories.extended_between_other_runs,
        [1],
        damaged(0, "**/*", 1 / 4),
        Trial.await_repair,
        Trial.resume,
    ),
    situation(histories.extended_without_one, [1], emptied(0), Trial.await_repair, Trial.read),
    situation(histories.halted_without_one, [1], replaced(0), Trial.gather, Trial.stop_without_n0),
    situation(histories.given_up_and_then_extended, [0], emptied(1), Trial.await_repair, Trial.resume),
    situation(histories.halted_without_one, [1], damaged(0, "input-log/*", 3 / 4), Trial.read),
    situation(histories.extended_in_two_steps, [1, 3], intact, Trial.await_repair, Trial.read),
    situation(histories.extended_without_three, [0, 1], older_folder, Trial.read),
    situation(histories.extended_without_three, [0, 1], older_folder, Trial.gather),
    situation(histories.machine_listed_again, [1, 3, 4], intact, Trial.read),
    situation(histories.machine_listed_again, [3, 4], emptied(1), Trial.resume),
    situation(histories.extended_without_one, [0, 1], intact, Trial.stop),
]


@pytest.mark.parametrize(("history", "away", "loss", "actions"), SITUATIONS)
def test_no_command_takes_back_what_clients_were_given(cli, history, away, loss, actions):
    lab, given = history(cli)
    lab.cut_power()
    loss(lab)
    lab.start_all_but(*away)

    trial = Trial(lab, given)
    for action in actions:
        action(trial)
    trial.recover()
