"""A live run on b, c and d, where d has replaced a by the book. b and c keep their first cluster file."""

import os
import shutil
import signal

from rigs.case import need, verdict
from rigs.commands import ON_CLUSTER, my, poll, show, spawn, wait
from rigs.shared_cluster import Cluster, model, status, until

cluster = Cluster("abc")
shutil.copy("cluster.toml", "first.toml")  # the machines' own copy, as /etc/myelin/cluster.toml


def boot(*names, present=False):
    for n in names:
        own = "cluster.toml" if present or n == "d" else "first.toml"
        cluster.p[n] = spawn("node", "--cluster", own, "--name", n, "--data", "data/" + n, out=n + ".log")
    up = poll(lambda: all(f"{n}: up" in my("cluster", "status", "cluster.toml")[1] for n in names), 40)
    need(up, "the nodes did not start")


def await_verify():
    need(poll(lambda: my("verify", "r")[0] == 0, 90), "verify does not pass")
    show("verify", "r")


def start_and_replace_a():
    boot(*"abc")
    model(mods=2, sensor=True)
    command = spawn("run", "m.toml", "--out", "r", "--ticks", 600000, "--rover", *ON_CLUSTER, out="run.out")
    until("r", 500)
    cluster.write("abcd")
    boot("d")
    need(show("cluster", "up", "cluster.toml")[0] == 0, "adding d")
    need(show("cluster", "drain", "cluster.toml", "a")[0] == 0, "the drain")
    cluster.down("a", how=signal.SIGTERM)
    need(cluster.retire("a")[0] == 0, "retiring a")
    await_verify()
    return command


def back_up(name):
    cluster.p[name].send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, cluster.p[name].pid, os.WSTOPPED)
    shutil.copytree("data/" + name, "backup")
    cluster.p[name].send_signal(signal.SIGCONT)


def restore_beside_a_paused_member(restored, paused, command, third="d"):
    """`restored` and the third save on. Then that is off for a while, and `restored` is set back."""
    cluster.p[paused].send_signal(signal.SIGSTOP)
    away = until("r", 1)["saved_ticks"]
    saved = until("r", away + 4000)["saved_ticks"] - 64
    before = {table: my("export", "r", table, "--to", saved) for table in ("inputs", "spikes")}
    need(all(rows[0] == 0 for rows in before.values()), "the export")
    cluster.down(third)
    cluster.destroy(restored)
    os.rename("backup", "data/" + restored)
    cluster.p[paused].send_signal(signal.SIGCONT)
    boot(restored)

    def has_gone_on():
        return (status("r").get("saved_ticks") or 0) > saved + 3000

    poll(has_gone_on, 15)
    # It may end itself, so as not to mix two histories.
    spawn("node", *ON_CLUSTER, "--name", third, "--data", "data/" + third, out=third + ".log")
    # A disk that has it as retired does not talk to it until then.
    poll(lambda: my("cluster", "up", "cluster.toml")[0] == 0, 40)
    went_on = poll(has_gone_on, 90)
    show("stop", "r")
    wait(command, 20)
    show("verify", "r")
    for table, (_, rows, _) in before.items():
        after = my("export", "r", table, "--to", saved)
        if after[:2] != (0, rows):
            rows = rows.splitlines()
            kept = len(set(rows) & set(after[1].splitlines()))
            verdict(f"export {table} gives {kept} of {len(rows)} rows, status {after[0]} {after[2][-200:]}")
    verdict(not went_on and "the run does not go on with all three members")
