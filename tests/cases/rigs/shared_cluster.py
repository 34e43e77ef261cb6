"""A shared cluster, whose machines are added, drained and retired."""

import json
import os
import random
import shutil
import signal
import socket
from pathlib import Path

from rigs.case import PROGRAM, need
from rigs.commands import ON_CLUSTER, my, poll, spawn, text, wait


def notes(f):
    """A command's output without its progress lines."""
    return " | ".join(line for line in text(f).splitlines() if not line.startswith("tick "))


def last(f):
    return (text(f).strip().splitlines() or [""])[-1]


def status(run):
    try:
        return json.loads(my("status", run, "--json", t=20)[1])
    except ValueError:
        return {}


def until(run, saved, t=60):
    def there():
        s = status(run) if os.path.exists(run + "/run.json") else {}
        return s if (s.get("saved_ticks") or 0) >= saved else None

    return need(poll(there, t), f"{run} did not save {saved} ticks")


def runs():
    return json.loads(my("cluster", "runs", "cluster.toml", "--json")[1])["runs"]


class Cluster:
    """Nodes that are started by hand, or with launch=True by the cluster file's template."""

    def __init__(s, names, zones=None, launch=False, head=""):
        s.p, s.addr, s.zones, s.threads = {}, {}, dict(zones or {}), {}
        s.net = random.randrange(1, 250)
        s.head = (
            'key_file = "key"\n'
            + head
            + (f'launch = [{json.dumps(PROGRAM)}]\ndata = "data"\n' if launch else "")
        )
        need(my("keygen", "key")[0] == 0, "keygen")
        s.write(names)

    def address(s, host):
        for _ in range(200):
            port = random.randrange(13000, 14000)
            try:
                for kind in socket.SOCK_STREAM, socket.SOCK_DGRAM:
                    with socket.socket(type=kind) as k:
                        k.bind((host, port))
                return f"{host}:{port}"
            except OSError:
                pass
        need(False, "no free port")

    def write(s, names, file="cluster.toml"):
        s.names = list(names)
        t = s.head
        for n in s.names:
            if n not in s.addr:
                s.addr[n] = s.address(f"127.13.{s.net}.{len(s.addr) + 1}")
            t += f'[[node]]\nname = "{n}"\naddress = "{s.addr[n]}"\nthreads = {s.threads.get(n, 1)}\n'
            t += f'zone = "{s.zones[n]}"\n' if s.zones.get(n) else ""
        Path(file + ".new").write_text(t)
        os.rename(file + ".new", file)

    def up(s, *ns):
        ns = ns or s.names
        for n in ns:
            s.p[n] = spawn("node", *ON_CLUSTER, "--name", n, "--data", "data/" + n, out=n + ".log")

        def answer():
            lines = my("cluster", "status", "cluster.toml")[1].splitlines()
            return all(any(line.startswith(n + ": up") for line in lines) for n in ns)

        need(poll(answer, 30), "the nodes did not start")

    def down(s, *ns, how=signal.SIGKILL):
        ns = ns or list(s.p)
        for n in ns:
            if s.p[n].poll() is None:
                s.p[n].send_signal(how)
        for n in ns:
            wait(s.p[n], 20)

    def destroy(s, *ns):
        s.down(*ns)
        for n in ns:
            shutil.rmtree("data/" + n)

    def retire(s, *ns):
        s.write([n for n in s.names if n not in ns])
        return my("cluster", "up", "cluster.toml")


def model(path="m.toml", mods=4, size=100, pins=None, sensor=False, rate=1800.0):
    """A recurrent ring. `pins` gives modules, by number, their two nodes."""
    t = "seed = 1\n"
    for i in range(mods):
        t += f'[[module]]\nname = "m{i}"\n' + (
            f"nodes = {json.dumps(list(pins[i]))}\n" if pins and i in pins else ""
        )
        n = size[i] if isinstance(size, list) else size
        t += (
            f'[[module.population]]\nname = "p"\nsize = {n}\ncell = "IF_curr_exp"\n'
            f"params = {{ cm = 0.25, tau_refrac = 2.0 }}\n"
        )
    for i in range(mods):
        t += f'[[stimulus]]\nto = "m{i}.p[0:100]"\npoisson = {{ rate = {rate}, weight = 0.02 }}\n'
        t += (
            f'[[projection]]\nfrom = "m{i}.p[0:100]"\nto = "m{(i + 1) % mods}.p[0:100]"\n'
            f"connect = {{ fixed_outdegree = 10 }}\nweight = 0.02\n"
            f"delay = {{ uniform = [10, 20] }}\n"
        )
    if sensor:
        t += (
            '[[sensor]]\nname = "range"\nto = "m0.p[0:96]"\nchannels = 32\ngain = 0.1\n'
            'deadline = 5\ndelay = 20\n[[actuator]]\nname = "wheels"\nfrom = "m1"\nchannels = 2\n'
            "tau = 30.0\n"
        )
    Path(path).write_text(t)
    return path


def members(s):
    """The nodes that keep the input log, in the answer of status()."""
    return [n["name"] for n in s["nodes"] if "input_log" in n["roles"]]


def holders(s, module):
    return [n["name"] for n in s["nodes"] if module in n["modules"]]


def queued(out):
    need(poll(lambda: "waiting, since" in text(out), 45), "the command does not wait: " + text(out))
