"""A shared cluster whose nodes and clients each have a network namespace, so that links can really be cut.
Needs root, ip and nft.
"""

import ctypes
import json
import os
import signal
import subprocess
import time
from pathlib import Path

from rigs.case import PROGRAM
from rigs.commands import my, sh


class Net:
    """Nodes are n0, n1, ...; the caller moves to the host "cli". Everything lives in a temporary folder,
    which becomes the working one.
    """

    def __init__(s, nodes, zones=0, later=0, exclusive=False):
        s.p, s.cuts = {}, {}
        s.tag = f"record-{os.getpid()}"
        s.all = [f"n{i}" for i in range(nodes + later)]
        s.names = s.all[:nodes]
        s.hosts = [*s.all, "cli"]
        s.ip = {h: f"127.11.0.{i + 1}" for i, h in enumerate(s.hosts)}
        s.exclusive = exclusive
        s.zone = {n: f"z{i % zones}" for i, n in enumerate(s.all)} if zones else {}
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
            sh("ip", "netns", "exec", ns, "sh", "-c", "echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet")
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
        s.write()

    def write(s):
        Path("cluster.new").write_text(
            'key_file = "key"\n'
            + "exclusive = true\n" * s.exclusive
            + "".join(
                f'[[node]]\nname = "{n}"\naddress = "{s.ip[n]}:11400"\nthreads = 1\n'
                + (f'zone = "{s.zone[n]}"\n' if n in s.zone else "")
                for n in s.names
            )
        )
        os.rename("cluster.new", "cluster.toml")

    def add(s, h):
        ns = f"{s.tag}-{h}"
        sh("ip", "netns", "add", ns)
        return ns

    def start(s, *argv, h="cli", out=os.devnull, err=None):
        with open(out, "ab") as o, open(err or out, "ab") as e:
            p = subprocess.Popen(
                ["nsenter", f"--net=/run/netns/{s.tag}-{h}", *map(str, argv)],
                stdout=o,
                stderr=e,
                stdin=subprocess.DEVNULL,
                start_new_session=True,
            )
        return p

    def my(s, *a, t=60):
        return my(*a, t=t)

    def status(s, run="R"):
        try:
            return json.loads(s.my("status", run, "--json", t=20)[1])
        except ValueError:
            return {}

    def role(s, st, role):
        return [n["name"] for n in st.get("nodes", ()) if role in n["roles"]]

    def until(s, good, t=60, run="R"):
        end = time.time() + t
        while time.time() < end:
            st = s.status(run) if os.path.exists(run + "/run.json") else {}
            if st and good(st):
                return st
            time.sleep(0.15)

    def saved_past(s, tick, t=60, run="R"):
        return s.until(lambda st: (st["saved_ticks"] or 0) > tick, t, run)

    def verified(s, run="R", t=40):
        """None once verify passes, or what it last said."""
        end = time.time() + t
        while (r := s.my("verify", run))[0] != 0:
            if time.time() > end:
                return r
            time.sleep(0.5)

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
                h=n,
                out=n + ".log",
            )

    def tell(s, n, how):
        if s.p[n].poll() is None:
            s.p[n].send_signal(how)

    def down(s, *ns, how=signal.SIGKILL):
        for n in ns:
            s.tell(n, how)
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

    def cut(s, senders, receivers, both=True, only="", loss=100):
        """Drops what the senders send to the receivers. Returns what heal() takes."""
        what = (f"ip protocol {only} " if only else "") + (
            f"numgen random mod 100 < {loss}" if loss < 100 else ""
        )
        pairs = [(a, b, what) for a in senders for b in receivers if a != b]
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
