"""A shared cluster of real nodes. With cuts=True each host has a network namespace, which needs root, ip and
nft. `uptime` needs time namespaces.
"""

import csv
import ctypes
import io
import json
import os
import random
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from rigs.case import FOLDER, PROGRAM, need
from rigs.commands import poll, sh


def model(deadline=25, delay=50, pins=(None,), sensor=True, size=4, link=None, channels=1):
    """Modules m, m1, ...; the sensor `touch` and the actuator `arm` are m's."""
    text = ""
    for i, pin in enumerate(pins):
        text += f'[[module]]\nname = "m{i or ""}"\n' + (f"nodes = {json.dumps(pin)}\n" if pin else "")
        text += (
            f'[[module.population]]\nname = "c"\nsize = {size}\ncell = "IF_curr_delta"\n'
            f"params = {{ i_offset = 5.0 }}\n"
        )
    for i in range(1, len(pins) if link else 0):
        text += (
            f'[[projection]]\nfrom = "m{i}.c"\nto = "m.c"\nconnect = "one_to_one"\n'
            f"weight = 0.1\ndelay = {link}\n"
        )
    if sensor:
        text += (
            f'[[sensor]]\nname = "touch"\nto = "m.c"\nchannels = {channels}\ngain = 0.0001\n'
            f"deadline = {deadline}\ndelay = {delay}\n"
        )
    Path("m.toml").write_text(text + '[[actuator]]\nname = "arm"\nfrom = "m.c"\nchannels = 1\ntau = 30.0\n')


class Cluster:
    def __init__(s, nodes, zones=None, cuts=False, hosts=None):
        s.p, s.cuts, s.apart = (
            {},
            {},
            cuts,
        )
        s.tag = f"clocks-{os.getpid()}"
        s.names = [f"n{i}" for i in range(nodes)]
        s.zone = dict(zip(s.names, zones or ()))
        s.host = dict(zip(s.names, hosts or s.names))
        s.hosts = [*sorted(set(s.host.values())), "cli", "bot", "bot2"]
        s.uptime, s.env = {}, {}
        for _ in range(50):
            net, port = random.randrange(1, 250), random.randrange(24000, 24950)
            s.ip = {h: f"127.24.{net}.{i + 1}" for i, h in enumerate(s.hosts)}
            s.port = {n: port + i for i, n in enumerate(s.names)}
            try:
                for n in s.names:
                    with socket.socket() as k:
                        k.bind((s.ip[s.host[n]], s.port[n]))
                break
            except OSError:
                pass
        if cuts:
            hub = s.add("hub")
            sh("ip", "-n", hub, "-batch", "-", text="link add name sw0 type bridge\nlink set sw0 up\n")
            for h in s.hosts:
                ns = s.add(h)
                sh(
                    "ip",
                    "-n",
                    hub,
                    "-batch",
                    "-",
                    text=f"link add v{h} type veth peer name eth0 netns {ns}\nlink set v{h} master sw0 up\n",
                )
                sh(
                    "ip",
                    "netns",
                    "exec",
                    ns,
                    "sh",
                    "-c",
                    "echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet",
                )
                sh(
                    "ip",
                    "-n",
                    ns,
                    "-batch",
                    "-",
                    text=f"link set lo up\naddr del 127.0.0.1/8 dev lo\naddr add 127.0.0.1/32 dev lo\n"
                    f"addr add {s.ip[h]}/24 dev eth0 scope global\nlink set eth0 up\n",
                )
            with open(f"/run/netns/{s.tag}-cli") as f:
                assert ctypes.CDLL(None).setns(f.fileno(), 0) == 0
        sh(PROGRAM, "keygen", "key")
        Path("cluster.toml").write_text(
            'key_file = "key"\n'
            + "".join(
                f'[[node]]\nname = "{n}"\naddress = "{s.ip[s.host[n]]}:{s.port[n]}"\nthreads = 1\n'
                + (f'zone = "{s.zone[n]}"\n' if n in s.zone else "")
                for n in s.names
            )
        )

    def add(s, h):
        ns = f"{s.tag}-{h}"
        sh("ip", "netns", "add", ns)
        return ns

    def start(s, *argv, h="cli", out=os.devnull, err=None):
        before = ["nsenter", f"--net=/run/netns/{s.tag}-{h}"] * s.apart + (
            ["unshare", "--time", f"--monotonic={s.uptime[h]}"] if h in s.uptime else []
        )
        with open(out, "ab") as o, open(err or out, "ab") as e:
            p = subprocess.Popen(
                [*before, *map(str, argv)],
                stdout=o,
                stderr=e,
                stdin=subprocess.DEVNULL,
                start_new_session=True,
                env={**os.environ, **s.env.get(h, {})},
            )
        return p

    def my(s, *a, t=60, h="cli"):
        """A command's status, output and errors."""
        n = tempfile.mktemp(dir=FOLDER)
        p = s.start(PROGRAM, *a, out=n + ".o", err=n + ".e", h=h)
        try:
            rc = p.wait(t)
        except subprocess.TimeoutExpired:
            p.kill()
            p.wait()
            rc = "HUNG"
        r = rc, Path(n + ".o").read_text(errors="replace"), Path(n + ".e").read_text(errors="replace")
        os.remove(n + ".o")
        os.remove(n + ".e")
        return r

    def status(s, run="R", h="cli"):
        try:
            return json.loads(s.my("status", run, "--json", t=20, h=h)[1])
        except ValueError:
            return {}

    def report(s, run="R"):
        r = s.my("report", run, "--json")
        need(r[0] == 0, r)
        return json.loads(r[1])

    def table(s, name, *a, run="R"):
        r = s.my("export", run, name, *a)
        need(r[0] == 0, r[::2])
        return list(csv.DictReader(io.StringIO(r[1])))

    def role(s, role, st=None):
        return [n["name"] for n in (st or s.status()).get("nodes", ()) if role in n["roles"]]

    def leader(s, h="cli"):
        """As a list of one. It waits out an election."""
        return need(poll(lambda: s.role("input_leader", s.status(h=h)), 30), "no leader")

    def computer(s):
        """The status of a node that computes. It waits out a hand-over."""
        found = poll(lambda: [n for n in s.status().get("nodes", ()) if n["computes"]], 30)
        return need(found, "no node computes")[0]

    def holders(s, module="m", key="modules"):
        return [n["name"] for n in s.status().get("nodes", ()) if module in n[key]]

    def until(s, good, t=60, run="R"):
        end = time.time() + t
        while time.time() < end:
            st = s.status(run) if os.path.exists(run + "/run.json") else {}
            if st and good(st):
                return st
            time.sleep(0.15)

    def saved_past(s, tick, t=60, run="R"):
        return s.until(lambda st: (st["saved_ticks"] or 0) > tick, t, run)

    def up(s, *ns):
        for n in ns or s.names:
            s.p[n] = s.start(
                PROGRAM,
                "node",
                "--cluster",
                "cluster.toml",
                "--name",
                n,
                "--data",
                "data/" + n,
                h=s.host[n],
                out=n + ".log",
            )

    def begin(s, *options, ticks=3000000):
        if not s.p:
            s.up()
            need(any(s.my("cluster", "up", "cluster.toml")[0] == 0 for _ in range(3)), "the nodes are not up")
        cmd = s.start(
            PROGRAM,
            "run",
            "m.toml",
            "--out",
            "R",
            "--ticks",
            ticks,
            "--cluster",
            "cluster.toml",
            "--nodes",
            len(s.names),
            *options,
            out="cmd.log",
        )
        end = time.time() + 60
        while cmd.poll() is None and time.time() < end:
            if s.until(lambda st: st["phase"] == "running", 0.3):
                return cmd
        need(False, "the run did not start: " + Path("cmd.log").read_text())

    def tell(s, how, *ns):
        for n in ns:
            if s.p[n].poll() is None:
                s.p[n].send_signal(how)

    def pause(s, *ns):
        s.tell(signal.SIGSTOP, *ns)

    def wake(s, *ns):
        s.tell(signal.SIGCONT, *ns)

    def down(s, *ns):
        s.tell(signal.SIGKILL, *ns)
        for n in ns:
            s.p[n].wait(30)

    def filter(s, h):
        rules = "".join(
            f"ip saddr {s.ip[a]} {what} drop\n" for cut in s.cuts.values() for a, b, what in cut if b == h
        )
        sh(
            "ip",
            "netns",
            "exec",
            f"{s.tag}-{h}",
            "nft",
            "-f",
            "-",
            text=f"flush ruleset\n"
            f"table ip t {{\nchain i {{\ntype filter hook input priority 0;\n{rules}}}\n}}\n",
        )

    def cut(s, senders, receivers, both=True, only=""):
        """Drops what the senders send to the receivers. Returns what heal() takes."""
        assert s.apart
        pairs = [(a, b, f"ip protocol {only}" if only else "") for a in senders for b in receivers if a != b]
        if both:
            pairs += [(b, a, w) for a, b, w in pairs]
        key = object()
        s.cuts[key] = pairs
        for h in {b for _, b, _ in pairs}:
            s.filter(h)
        return key

    def heal(s, key):
        for h in {b for _, b, _ in s.cuts.pop(key)}:
            s.filter(h)

    def robot(s, name="robot", h="bot", **options):
        """Starts clocks_robot.py. Calling the result ends it, and gives what it recorded."""
        p = s.start(
            sys.executable,
            os.path.join(os.path.dirname(os.path.abspath(__file__)), "clocks_robot.py"),
            name,
            json.dumps(options),
            h=h,
            out=name + ".log",
        )
        for _ in range(600):
            if os.path.exists(name + ".ready") or p.poll() is not None:
                break
            time.sleep(0.05)
        need(os.path.exists(name + ".ready"), "the robot did not start: " + Path(name + ".log").read_text())

        def finish():
            open(name + ".end", "w").close()
            p.wait(90)
            need(p.returncode == 0, Path(name + ".log").read_text())
            return json.loads(Path(name + ".json").read_text())

        finish.process = p
        return finish


def ranges(ticks):
    """Sorted ticks as text, such as `3-7 9`."""
    out = []
    for t in sorted(ticks):
        if out and out[-1][1] == t - 1:
            out[-1][1] = t
        else:
            out.append([t, t])
    return " ".join(f"{a}-{b}" if b > a else str(a) for a, b in out[:6]) + " ..." * (len(out) > 6)
