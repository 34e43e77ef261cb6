"""Nodes on loopback addresses or on links of a set speed, and faults of their disks."""

import glob
import json
import os
import random
import shutil
import signal
import socket
import struct
import threading
import time
import warnings
from pathlib import Path

from rigs.case import FOLDER, PROGRAM, need
from rigs.commands import ON_CLUSTER, mine, my, ok, sh, spawn, start, wait

STOP, CONT = signal.SIGSTOP, signal.SIGCONT
warnings.simplefilter("ignore", RuntimeWarning)


def within(t, test, pause=0.1):
    end = time.time() + t
    while not (r := test()) and time.time() < end:
        time.sleep(pause)
    return r


def bounded(t, call):
    """What the call gives or raises, or "HUNG"."""
    got = []

    def work():
        try:
            got.append(call())
        except Exception as e:
            got.append(e)

    thread = threading.Thread(target=work, daemon=True)
    thread.start()
    thread.join(t)
    return got[0] if got else "HUNG"


def status(run="r", t=20):
    try:
        return json.loads(my("status", run, "--json", t=t)[1]) if os.path.exists(run + "/run.json") else {}
    except ValueError:
        return {}


def saved(run="r"):
    return status(run).get("saved_ticks") or 0


def brief(s):
    return {
        k: str(s.get(k))[:300]
        for k in ("phase", "tick", "saved_ticks", "failure", "waiting", "degraded", "short_of_copies")
    }


def until(ticks, t=60, run="r"):
    need(within(t, lambda: saved(run) >= ticks), f"{run} did not save {ticks} ticks")


def with_role(role, run="r"):
    return [n["name"] for n in status(run).get("nodes", []) if role in n["roles"]]


def run_id(run="r"):
    return json.loads(Path(run + "/run.json").read_text())["id"]


def verified(run="r", t=30):
    end = time.time() + t
    while (r := my("verify", run))[0] != 0 and time.time() < end:
        time.sleep(0.5)
    return r


def connect(run="r"):
    import myelin

    need(within(60, lambda: os.path.exists(run + "/run.json"), 0.02), "the run has no folder")
    return myelin.connect(run)


def tail(f, n=8):
    return "".join(open(f, errors="replace").readlines()[-n:]).replace(FOLDER + "/", "").strip()


def backup(folder, to):
    shutil.copytree(folder, to, ignore=shutil.ignore_patterns(".*"))


def records(file):
    """The end and the bytes of each record of a stored file."""
    content, at, found = Path(file).read_bytes(), 16, []
    while at + 16 <= len(content):
        (size,) = struct.unpack_from("<I", content, at)
        found.append((at + 16 + size, content[at + 16 : at + 16 + size]))
        at += 16 + size
    return found


def trace(pid, calls, fault, paths=(), log=os.devnull):
    """Gives one of this script's processes a disk fault, and returns once strace has all its threads."""
    need(shutil.which("strace"), "strace is not installed")
    need(pid in set(mine()), "that process is gone")
    s = start(
        [
            "strace",
            "-f",
            "-qq",
            "-o",
            log,
            "-e",
            f"trace={calls}",
            "-e",
            f"inject={calls}:{fault}",
            *(f"--trace-path={os.path.abspath(p)}" for p in paths),
            "-p",
            pid,
        ],
        err="strace.err",
    )

    def attached():
        try:
            return all(
                "TracerPid:\t0" not in Path(f).read_text() for f in glob.glob(f"/proc/{pid}/task/*/status")
            )
        except OSError:
            return False

    need(within(30, attached, 0.01), "strace cannot attach")
    return s


class Cluster:
    def __init__(s, n, head=""):
        s.p, s.addr, s.head = {}, {}, head
        s.net = f"127.23.{random.SystemRandom().randrange(1, 250)}"
        ok(my("keygen", "key"))
        s.write([f"n{i}" for i in range(n)])

    def address(s, n):
        host = f"{s.net}.{1 + len(s.addr)}"
        for _ in range(200):
            port = random.randrange(23000, 24000)
            try:
                with socket.socket() as t, socket.socket(type=socket.SOCK_DGRAM) as u:
                    t.bind((host, port))
                    u.bind((host, port))
                return f"{host}:{port}"
            except OSError:
                pass
        need(False, "no free port")

    def on(s, n):
        return ()

    def write(s, names):
        s.names = list(names)
        for n in names:
            s.addr[n] = s.addr.get(n) or s.address(n)
        Path("cluster.new").write_text(
            'key_file = "key"\n'
            + s.head
            + "".join(f'[[node]]\nname = "{n}"\naddress = "{s.addr[n]}"\nthreads = 1\n' for n in names)
        )
        os.rename("cluster.new", "cluster.toml")

    def listens(s, n):
        try:
            h, p = s.addr[n].split(":")
            socket.create_connection((h, int(p)), 1).close()
            return True
        except OSError:
            return False

    def up(s, *ns):
        for n in ns or s.names:
            s.p[n] = spawn(
                "node", *ON_CLUSTER, "--name", n, "--data", f"{FOLDER}/data/{n}", out=n + ".log", pre=s.on(n)
            )
        for n in ns or s.names:
            need(within(15, lambda: s.listens(n), 0.01), n + " does not listen")

    def tell(s, how, *ns):
        for n in ns:
            if s.p[n].poll() is None:
                s.p[n].send_signal(how)

    def down(s, *ns, how=signal.SIGKILL):
        ns = ns or list(s.p)
        s.tell(how, *ns)
        for n in ns:
            wait(s.p[n], 20)

    def empty(s, n):
        shutil.rmtree("data/" + n, ignore_errors=True)


LAUNCHED = f'launch = [{json.dumps(PROGRAM)}]\ndata = "{FOLDER}/data"\n'


class Wired(Cluster):
    """Each node has a network namespace on one bridge. This script moves into another, "desk"."""

    def __init__(s, n, head=""):
        import ctypes

        s.tag = f"admitted-{os.getpid()}"
        hosts = [f"n{i}" for i in range(n)] + ["desk"]
        s.ip = {h: f"10.23.0.{i + 1}" for i, h in enumerate(hosts)}
        for h in ["hub", *hosts]:
            sh("ip", "netns", "add", f"{s.tag}-{h}")
        sh(
            "ip",
            "-n",
            s.tag + "-hub",
            "-batch",
            "-",
            text="link add name sw0 type bridge\nlink set sw0 up\n"
            + "".join(
                f"link add v{h} type veth peer name eth0 netns {s.tag}-{h}\nlink set v{h} master sw0 up\n"
                for h in hosts
            ),
        )
        for h in hosts:
            sh(
                "ip",
                "-n",
                f"{s.tag}-{h}",
                "-batch",
                "-",
                text=f"addr add {s.ip[h]}/24 dev eth0\nlink set eth0 up\nlink set lo up\n",
            )
        need(
            ctypes.CDLL(None).setns(os.open(f"/run/netns/{s.tag}-desk", os.O_RDONLY), 0) == 0,
            "cannot enter the namespace",
        )
        super().__init__(n, head)

    def address(s, n):
        return s.ip[n] + ":23400"

    def on(s, n):
        return ("nsenter", f"--net=/run/netns/{s.tag}-{n}")

    def speed(s, h, mbit):
        for space, dev in ((s.tag + "-hub", "v" + h), (f"{s.tag}-{h}", "eth0")):
            sh(
                "tc",
                "-n",
                space,
                "qdisc",
                "replace",
                "dev",
                dev,
                "root",
                "tbf",
                "rate",
                f"{mbit}mbit",
                "burst",
                int(max(16000, mbit * 250)),
                "latency",
                "50ms",
            )

    def reset(s, h):
        """Resets the TCP connections in that host's namespace, and counts them."""
        return len(sh(*s.on(h), "ss", "-KHt", "state", "established").splitlines())


def model(path="m.toml", mods=2, size=64, sensor=True, homes=None, deadline=15, delay=30, channels=32):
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
            f'[[sensor]]\nname = "range"\nto = "m0"\nchannels = {channels}\ngain = 0.1\n'
            f"deadline = {deadline}\ndelay = {delay}\n"
        )
    t += '[[actuator]]\nname = "wheels"\nfrom = "m0"\nchannels = 2\ntau = 30.0\n'
    Path(path).write_text(t)
    return path


def learner(path="m.toml", inputs=10000, cells=250, homes=None, more=""):
    """One module that learns. Its weights take a page of 1 MiB for each 262,144 synapses."""
    Path(path).write_text(
        '[[module]]\nname = "pupil"\n'
        + (f"nodes = {json.dumps(homes)}\n" if homes else "")
        + f'[[module.population]]\nname = "inputs"\nsize = {inputs}\ncell = "SpikeSourcePoisson"\n'
        f"params = {{ rate = 0.1 }}\n"
        f'[[module.population]]\nname = "cells"\nsize = {cells}\ncell = "IF_curr_exp"\n'
        f"params = {{ i_offset = {{ uniform = [0.6, 0.76] }} }}\n"
        f'[[projection]]\nfrom = "pupil.inputs"\nto = "pupil.cells"\n'
        f"connect = {{ fixed_outdegree = {cells} }}\nweight = 0.002\n"
        f"delay = {{ uniform = [1, 3] }}\n"
        'plasticity = { rule = "stdp", delay_is = "axonal", w_max = 0.004, A_plus = 0.1 }\n' + more
    )
    return path
