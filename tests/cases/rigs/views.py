"""Commands whose view of a cluster is old or cut off."""

import glob
import os
import queue
import shutil
import signal
import socket
import threading
import time
from contextlib import suppress
from pathlib import Path

from rigs.case import CONTROL, hit, need, verdict
from rigs.commands import ON_CLUSTER, my, ok, poll, short, show, spawn, text, wait
from rigs.shared_cluster import Cluster, model, runs


def copy_folder(source, to, old=None, new=None):
    """A copy of a cluster run's folder, as one has on a second machine. There the cluster file may be
    another.
    """
    os.mkdir(to)
    for f in os.listdir(source):
        if f in ("setup", "setup.spare", "model.toml"):
            shutil.copy(f"{source}/{f}", to)
    t = text(source + "/run.json")
    Path(to + "/run.json").write_text(t.replace(old, new) if old else t)


def read(folder, to):
    return {table: my("export", folder, table, "--to", to, t=30) for table in ("inputs", "spikes")}


def must_read(folder, to):
    r = read(folder, to)
    need(all(x[0] == 0 for x in r.values()), short(r["inputs"], 300) + short(r["spikes"], 300))
    return r


def difference(before, after):
    """What a reader no longer gets, in words. Empty if nothing."""
    words = []
    for table in before:
        if after[table][:2] != before[table][:2]:
            rows = before[table][1].splitlines()[1:]
            gone = set(rows) - set(after[table][1].splitlines())
            words.append(
                f"export {table} lacks {len(gone)} of its {len(rows)} rows"
                + (
                    f", {sum('accepted' in r for r in gone)} of them accepted samples"
                    if table == "inputs"
                    else ""
                )
                + f" (status {after[table][0]} {after[table][2].strip()[-160:]})"
            )
    return "; ".join(words)


def given_up():
    return len(glob.glob("data/*/*/record/*/*/*.given-up-*"))


class Link:
    """The network between a user's machine and the nodes: a TCP proxy for each, with a delay.

    `file` is that machine's cluster file. While a node is in `cut`, its connections break and new ones fail.
    While it is in `held`, they only stand still."""

    def __init__(s, cluster, file, delay=0.02):
        s.cut, s.held, s.delay, s.on_delivery = set(), set(), delay, lambda node, size: None
        t = text("cluster.toml")
        for n in cluster.names:
            host, port = cluster.addr[n].split(":")
            near = cluster.address(host)
            t = t.replace(f'"{cluster.addr[n]}"', f'"{near}"')
            s.start(s.accept, socket.create_server((host, int(near.split(":")[1]))), n, (host, int(port)))
        Path(file).write_text(t)

    def start(s, f, *a):
        threading.Thread(target=f, args=a, daemon=True).start()

    def accept(s, server, node, far):
        while True:
            near = server.accept()[0]
            try:
                if node in s.cut:
                    raise OSError
                other = socket.create_connection(far)
            except OSError:
                near.close()
                continue
            for source, to, outward in (near, other, True), (other, near, False):
                to.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                q = queue.Queue()
                s.start(s.take, source, q)
                s.start(s.give, to, q, node, outward)

    def take(s, source, q):
        data = True
        while data:
            try:
                data = source.recv(1 << 20)
            except OSError:
                data = b""
            q.put((time.time() + s.delay, data))

    def give(s, to, q, node, outward):
        try:
            while True:
                due, data = q.get()
                time.sleep(max(0, due - time.time()))
                while node in s.held:
                    time.sleep(0.005)
                if not data or node in s.cut:
                    return to.shutdown(socket.SHUT_RDWR)
                to.sendall(data)
                if outward:
                    s.on_delivery(node, len(data))
        except OSError:
            pass


class CutOffStart:
    """A lock-step `run` of m.toml into r, whose link breaks once the nodes have the setup. The folder robot
    is a copy on another machine.

    The command reads its key again before it takes the run off the nodes. A pipe in place of the key holds it
    there until the link is back."""

    def __init__(s):
        s.cluster = Cluster("abc")
        s.cluster.up()
        s.link = Link(s.cluster, "laptop.toml")
        shutil.copy("key", "laptop-key")
        shutil.copy("laptop.toml", "later.toml")
        Path("laptop.toml").write_text(text("laptop.toml").replace('"key"', '"laptop-key"'))
        s.link.on_delivery = s.cut_after_the_setup
        words = "--out", "r", "--ticks", 16000, "--pace", "lockstep", "--cluster", "laptop.toml"
        s.command = spawn("run", "m.toml", *words, out="run.log")
        need(poll(lambda: s.link.cut, 60, 0.01), "no cut: " + text("run.log"))
        hit(poll(lambda: len(s.link.cut) == 3, 10, 0.01), "a node got the setup in pieces")
        s.link.on_delivery = lambda node, size: None
        os.rename("later.toml", "laptop.toml")  # it also reads this file again, and the key that it names
        os.mkfifo("pipe", 0o600)
        os.rename("pipe", "laptop-key")
        copy_folder("r", "robot", "laptop.toml", "cluster.toml")
        Path("robot/run.json").write_text(text("robot/run.json").replace("laptop-key", "key"))

    def cut_after_the_setup(s, node, size):
        if os.path.exists("r/run.json") and size >= os.path.getsize("r/setup"):
            s.link.cut.add(node)

    def halt(s):
        if os.environ.get("STOP") == "1":
            ok(my("stop", "robot"))
        elif not CONTROL:
            s.cluster.down()
            s.cluster.up()

    def check_folder(s):
        if not os.path.exists("r"):
            verdict("the run's folder is erased: " + text("run.log"))

    def come_back(s):
        """Lets the command end, with the link back just after it has given up."""

        def open_pipe():
            with suppress(OSError):
                return os.open("laptop-key", os.O_WRONLY | os.O_NONBLOCK)

        pipe = poll(lambda: s.command.poll() is not None or open_pipe(), 60)
        need(pipe, "the command hangs: " + text("run.log"))
        s.check_folder()
        hit(s.command.poll() is None, "the command heard of the start: " + text("run.log"))
        s.link.cut.clear()
        shutil.copy("key", "spare-key")
        os.rename("spare-key", "laptop-key")
        os.write(pipe, Path("key").read_bytes())
        os.close(pipe)
        status = wait(s.command, 90)
        said = text("run.log")
        s.check_folder()
        hit("needs two of its three members" in said, "the command did not give up: " + said)
        hit("may begin the run yet" not in said, "the nodes did not answer the command in time")
        need(status == 1, "the command did not fail: " + said)


def replaced_machines(names):
    """Those runs end at tick 500 on a, b and c, and each folder is copied to NAME-copy. Then d, e and f
    replace the three, by the book.
    """
    cluster = Cluster("abc")
    cluster.up()
    model(mods=2, sensor=True)
    for r in names:
        need(
            my(
                "run",
                "m.toml",
                "--out",
                r,
                "--ticks",
                500,
                "--rover",
                *(("--pace", "off") if len(names) > 1 else ()),
                *ON_CLUSTER,
            )[0]
            == 0,
            "run",
        )
        copy_folder(r, r + "-copy")
    cluster.write("abcdef")
    cluster.up(*"def")
    need(my("cluster", "up", "cluster.toml")[0] == 0, "cluster up")
    for n in "abc":
        need(show("cluster", "drain", "cluster.toml", n, t=60)[0] == 0, "the drain")
        cluster.down(n, how=signal.SIGTERM)
        need(cluster.retire(n)[0] == 0, "cluster up")
        need(poll(lambda: all(r["two_copies"] for r in runs()), 30), "two good copies")
    return cluster
