"""A robot beside a run in two zones, and the loss of the zone that has two members."""

import shutil
import threading
import time
import warnings

import myelin

from rigs.case import PROGRAM, need
from rigs.network import Net

warnings.simplefilter("ignore")


class TwoZones(Net):
    """`zones` has a letter for each node. Zone "a" is the one that will be lost."""

    def __init__(s, zones, exclusive=True):
        super().__init__(len(zones), exclusive=exclusive)
        s.zone = dict(zip(s.names, zones))
        s.write()
        s.sent = []
        s.over = False

    def begin(s, *options):
        s.up()
        time.sleep(0.5)
        words = ("run", "m.toml", "--out", "R", "--ticks", 10**7, "--cluster", "cluster.toml", *options)
        s.cmd = s.start(PROGRAM, *words, out="cmd.log")
        need(s.saved_past(200), "no start")
        threading.Thread(target=s.robot, daemon=True).start()

    def robot(s):
        run = myelin.connect("R")
        while not s.over:
            try:
                k = run.tick()
                s.sent.append((k, time.time(), run.send("range", k, [1] * 32)))
            except myelin.RunError:
                pass
            time.sleep(0.01)

    def accepted(s, since=0):
        def is_accepted(receipt):
            try:
                return receipt.done() and receipt.result() == "accepted"
            except (myelin.RunError, myelin.InputError):
                return False

        return {k for k, at, receipt in list(s.sent) if at >= since and is_accepted(receipt)}

    def leader_in(s, names):
        for _ in range(30):
            leader = s.role(s.status(), "input_leader")
            if leader and leader[0] in names:
                return leader[0]
            for node in leader:
                s.tell(node, 19)
                time.sleep(0.15)
                s.tell(node, 18)
            time.sleep(1)
        need(False, "the wrong member keeps leading")

    def slow_syncs(s, node, seconds):
        calls = "fdatasync,fsync"
        delay = f"inject={calls}:delay_enter={int(seconds * 1e6)}"
        words = ("strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=" + calls, "-e", delay)
        s.tracer = s.start(*words, "-p", s.p[node].pid)

    def lose_zone_a(s):
        """All nodes crash, and those of zone "a" come back empty. Gives what is gone, or ""."""
        for node in s.names:
            s.tell(node, 9)
        s.cmd.kill()
        if hasattr(s, "tracer"):
            s.tracer.kill()
        s.down(*s.names)
        s.over = True
        time.sleep(0.5)
        told = s.accepted()
        for key in list(s.cuts):
            s.heal(key)
        for node in s.names:
            if s.zone[node] == "a":
                shutil.rmtree("data/" + node)
        s.up()
        time.sleep(1)
        stop = s.my("stop", "R")
        need(stop[0] == 0, stop)
        status, rows, errors = s.my("export", "R", "inputs", "--to", 10**7)
        need(status == 0, errors)
        gone = told - {int(row.split(",")[1]) for row in rows.splitlines() if ",accepted," in row}
        return f"{len(gone)} of {len(told)} accepted samples are gone" if gone else ""
