"""Five nodes with a module on each pair, and a run in which a mistaken `stop` has given ticks up."""

import glob
import itertools
import os
import re
import shutil
import signal

import myelin

from rigs.case import need
from rigs.commands import ON_CLUSTER, kill, my, ok, poll, show, spawn
from rigs.shared_cluster import Cluster, members, model, status, until

cluster = Cluster("abcde")


def record(to):
    return {table: my("export", "r", table, "--to", to) for table in ("inputs", "spikes")}


def difference(before, to):
    for table, (code, rows, errors) in record(to).items():
        if (code, rows) != before[table][:2]:
            new, old = set(rows.splitlines()), set(before[table][1].splitlines())
            return (
                f"export {table} --to {to} gives {len(old & new)} of {len(old)} rows and {len(new - old)} "
                f"others, with status {code} {errors[-200:]}"
            )


def go_on(value, to):
    """Resumes the run with samples of that value for each module, and cuts the power after tick `to`."""
    command = spawn("resume", "r", "--ticks", 600000, out="run.out")
    until("r", 1100)
    with myelin.connect("r") as run:
        for sensor in range(10):
            run.send(f"s{sensor}", run.tick() + 300, [value])
    until("r", to)
    return command


def power_cut(command):
    kill(command)
    cluster.down()


def stop_by_mistake():
    """Gives the record of the first 5,000 ticks, of which 4,000 are then given up."""
    model(mods=10, pins=dict(enumerate(itertools.combinations("abcde", 2))))
    with open("m.toml", "a") as file:
        for i in range(10):
            file.write(f'[[sensor]]\nname = "s{i}"\nto = "m{i}.p"\nchannels = 1\ngain = 1.0\n')
            file.write("deadline = 5\ndelay = 20\n")
    cluster.up()
    ok(my("run", "m.toml", "--out", "r", "--ticks", 1000, *ON_CLUSTER))
    old = members(status("r"))[0]
    cluster.down(how=signal.SIGTERM)
    shutil.copytree("data/" + old, "backup")
    cluster.up()
    command = go_on(1.0, 5000)
    ok(my("stop", "r"))
    kill(command)
    first = record(5000)
    cluster.down(how=signal.SIGTERM)
    shutil.rmtree("data/" + old)
    os.rename("backup", "data/" + old)
    cluster.write("abcdef")
    cluster.up(old, "f")
    others = [name for name in "abcde" if name != old]
    ok(show("stop", "r", *(word for name in others for word in ("--without", name))))
    cluster.up(*others)
    need(poll(lambda: all(glob.glob(f"data/{n}/*/given-up/*") for n in others), 40), "the others follow")
    return first


def advised_number():
    advice = my("reclaim", "r", "--data", *glob.glob("data/*"))[2]
    return need(re.findall(r"--undo (\d+)", advice), "no advice: " + advice)[0]
