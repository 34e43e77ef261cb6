"""Nodes with zones, and faults of their disks."""

import glob
import json
import os
import random
import shutil
import signal
import socket
import time
from pathlib import Path

from rigs.case import FOLDER, need
from rigs.commands import ON_CLUSTER, my, ok, spawn, start, wait


def status(run="r"):
    try:
        return json.loads(my("status", run, "--json", t=20)[1])
    except ValueError:
        return {}


def brief(s):
    return {
        k: str(s.get(k))[:300]
        for k in ("phase", "tick", "saved_ticks", "failure", "waiting", "degraded", "short_of_copies")
    }


def until(saved, t=60, run="r"):
    end = time.time() + t
    while time.time() < end:
        s = status(run) if os.path.exists(run + "/run.json") else {}
        if (s.get("saved_ticks") or 0) >= saved:
            return s
        time.sleep(0.1)


def verified(t=30, run="r"):
    end = time.time() + t
    while (r := my("verify", run))[0] != 0 and time.time() < end:
        time.sleep(0.5)
    return r


def tail(f, n=8):
    return "".join(open(f, errors="replace").readlines()[-n:])


def free_port(host):
    for _ in range(200):
        port = random.randrange(12000, 13000)
        try:
            with socket.socket() as t, socket.socket(type=socket.SOCK_DGRAM) as u:
                t.bind((host, port))
                u.bind((host, port))
            return port
        except OSError:
            pass
    need(False, "no free port")


def trace(p, *options):
    """Attaches strace to one of this script's processes, and returns once it has all threads."""
    need(shutil.which("strace"), "strace is not installed")
    s = start(
        ["strace", "-f", "-qq", "-o", os.environ.get("TRACE", os.devnull), *options, "-p", p.pid],
        err="strace.err",
    )
    for _ in range(3000):
        try:
            if all(
                "TracerPid:\t0" not in Path(f).read_text() for f in glob.glob(f"/proc/{p.pid}/task/*/status")
            ):
                break
        except OSError:
            pass
        if s.poll() is not None or p.poll() is not None:
            break
        time.sleep(0.01)
    return s


class Cluster:
    def __init__(s, n, head="", zones=None):
        s.p, s.addr, s.pre, s.head, s.zones = {}, {}, {}, head, zones or {}
        s.net = f"127.12.{random.SystemRandom().randrange(1, 250)}"
        ok(my("keygen", "key"))
        s.write([f"n{i}" for i in range(n)])

    def write(s, names):
        s.names = list(names)
        for n in names:
            if n not in s.addr:
                h = f"{s.net}.{1 + len(s.addr)}"
                s.addr[n] = f"{h}:{free_port(h)}"
        Path("cluster.toml").write_text(
            'key_file = "key"\n'
            + s.head
            + "".join(
                f'[[node]]\nname = "{n}"\naddress = "{s.addr[n]}"\nthreads = 1\n'
                + (f'zone = "{s.zones[n]}"\n' if n in s.zones else "")
                for n in names
            )
        )

    def up(s, *ns):
        for n in ns or s.names:
            s.p[n] = spawn(
                "node",
                *ON_CLUSTER,
                "--name",
                n,
                "--data",
                f"{FOLDER}/data/{n}",
                out=n + ".log",
                pre=s.pre.get(n, ()),
            )

    def listening(s, *ns):
        for n in ns or s.names:
            for _ in range(200):
                try:
                    h, p = s.addr[n].split(":")
                    socket.create_connection((h, int(p)), 1).close()
                    break
                except OSError:
                    time.sleep(0.05)

    def down(s, *ns, how=signal.SIGKILL):
        ns = ns or list(s.p)
        for n in ns:
            if s.p[n].poll() is None:
                s.p[n].send_signal(how)
        for n in ns:
            wait(s.p[n], 20)

    def empty(s, n):
        shutil.rmtree("data/" + n, ignore_errors=True)

    def folder(s, n):
        return next(d for d in glob.glob(f"{FOLDER}/data/{n}/" + "?" * 16) if os.path.isdir(d))


def model(path="m.toml", mods=3, size=64, sensor=True, learn=0, homes=None, deadline=15, delay=30):
    """A recurrent ring, with a sensor and an actuator."""
    t = "seed = 1\n"
    for i in range(mods):
        t += f'[[module]]\nname = "m{i}"\n' + (
            f"nodes = {json.dumps(homes[i % len(homes)])}\n" if homes else ""
        )
        t += (
            f'[[module.population]]\nname = "p"\nsize = {size}\ncell = "IF_curr_exp"\n'
            f"params = {{ cm = 0.25, tau_refrac = 2.0 }}\n"
        )
    for i in range(mods):
        t += f'[[stimulus]]\nto = "m{i}"\npoisson = {{ rate = 1800.0, weight = 0.02 }}\n'
        t += (
            f'[[projection]]\nfrom = "m{i}"\nto = "m{(i + 1) % mods}"\n'
            f"connect = {{ fixed_outdegree = 10 }}\nweight = 0.02\n"
            f"delay = {{ uniform = [8, 20] }}\n"
        )
    if sensor:
        t += (
            f'[[sensor]]\nname = "range"\nto = "m0"\nchannels = 32\ngain = 0.1\n'
            f"deadline = {deadline}\ndelay = {delay}\n"
        )
    t += '[[actuator]]\nname = "wheels"\nfrom = "m0"\nchannels = 2\ntau = 30.0\n'
    if learn:
        t += (
            f'[[module]]\nname = "L"\n[[module.population]]\nname = "src"\nsize = 1000\n'
            f'cell = "SpikeSourcePoisson"\nparams = {{ rate = 1.0 }}\n[[module.population]]\n'
            f'name = "p"\nsize = {learn}\ncell = "IF_curr_exp"\n'
            f"params = {{ cm = 0.25, tau_refrac = 2.0 }}\n"
        )
        t += (
            '[[projection]]\nfrom = "L.src"\nto = "L.p"\nconnect = "all_to_all"\nweight = 0.028\n'
            'delay = 3\nplasticity = { rule = "stdp", w_max = 0.04, delay_is = "axonal" }\n'
        )
        t += (
            '[[projection]]\nfrom = "L.p"\nto = "m1"\nconnect = { fixed_outdegree = 3 }\n'
            "weight = 0.01\ndelay = 8\n"
        )
    Path(path).write_text(t)
    return path
