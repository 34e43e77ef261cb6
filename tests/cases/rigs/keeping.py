"""A cluster with a module on each pair of nodes."""

import itertools
import json
import os
import random
import shutil
import signal
import socket
import tempfile
import time
from pathlib import Path

from rigs import commands
from rigs.case import PROGRAM, need
from rigs.commands import kill, wait


def start(*words, program=PROGRAM, **streams):
    return commands.start([program, *words], **streams)


class Result:
    def __init__(self, words, status, out, err, seconds):
        self.words, self.status, self.out, self.err, self.seconds = words, status, out, err, seconds

    def __str__(self):
        text = " | ".join((self.out[-400:] + self.err[-700:]).strip().splitlines())
        return f"`{' '.join(map(str, self.words))}` gave {self.status} after {self.seconds:.0f} s: {text}"


def call(*words, program=PROGRAM, limit=90):
    began = time.time()
    with tempfile.TemporaryDirectory(dir=".") as folder:
        process = start(*words, program=program, out=folder + "/o", err=folder + "/e")
        status = wait(process, limit)
        if status is None:
            process.terminate()
            wait(process, 10)
            kill(process)
            status = "no end"
        return Result(
            words,
            status,
            *(Path(folder + name).read_text(errors="replace") for name in ("/o", "/e")),
            time.time() - began,
        )


def ok(*words, **options):
    result = call(*words, **options)
    need(result.status == 0, str(result))
    return result.out


def until(condition, seconds, gap=0.2):
    end = time.time() + seconds
    while time.time() < end:
        if value := condition():
            return value
        time.sleep(gap)
    return None


def status(run, program=PROGRAM):
    result = call("status", run, "--json", program=program)
    return json.loads(result.out) if result.out.startswith("{") else {}


def saved(run, program=PROGRAM):
    return status(run, program).get("saved_ticks") or 0


def verifies(run, seconds=40, program=PROGRAM):
    end = time.time() + seconds
    while (result := call("verify", run, program=program)).status != 0 and time.time() < end:
        time.sleep(1)
    return result


class Cluster:
    def __init__(self, names, file="cluster.toml", top=""):
        self.file, self.processes, self.addresses, self.net, self.top = (
            file,
            {},
            {},
            random.SystemRandom().randrange(1, 250),
            top,
        )
        if not os.path.exists("key"):
            ok("keygen", "key")
        self.write(names)

    def address(self):
        host = f"127.14.{self.net}.{len(self.addresses) + 1}"
        for _ in range(100):
            with socket.socket() as probe:
                try:
                    probe.bind((host, port := random.SystemRandom().randrange(14000, 15000)))
                    return f"{host}:{port}"
                except OSError:
                    pass
        need(False, "no free port")

    def write(self, names):
        self.names = list(names)
        for name in names:
            if name not in self.addresses:
                self.addresses[name] = self.address()
        nodes = "".join(
            f'[[node]]\nname = "{name}"\naddress = "{self.addresses[name]}"\nthreads = 1\n' for name in names
        )
        with open(self.file, "w") as file:
            file.write(f'key_file = "key"\n{self.top}\n{nodes}')

    def up(self, *names, program=PROGRAM):
        for name in names or self.names:
            self.processes[name] = start(
                "node",
                "--cluster",
                self.file,
                "--name",
                name,
                "--data",
                f"data/{name}",
                program=program,
                out=f"{name}.log",
            )
        for name in names or self.names:
            need(until(lambda: self.listens(name), 20, 0.05), f"node {name} does not start")

    def listens(self, name):
        host, port = self.addresses[name].split(":")
        with socket.socket() as probe:
            return probe.connect_ex((host, int(port))) == 0

    def down(self, *names, how=signal.SIGTERM):
        processes = [self.processes[name] for name in names or self.processes]
        for process in processes:
            if process.poll() is None:
                process.send_signal(how)
        for process in processes:
            wait(process, 20)
            kill(process)

    def crash(self, *names):
        self.down(*names, how=signal.SIGKILL)

    def wipe(self, *names):
        for name in names:
            shutil.rmtree(f"data/{name}", ignore_errors=True)


ON_CLUSTER = ("--cluster", "cluster.toml")


def write_model(pins=(None, None), size=64):
    """A ring of small modules that the rover can drive, with the nodes for each."""
    modules = len(pins)
    text = "seed = 1\n"
    for index in range(modules):
        text += f'[[module]]\nname = "m{index}"\n' + (
            f"nodes = {json.dumps(pins[index])}\n" if pins[index] else ""
        )
        text += (
            f"population = "
            f'[{{ name = "p", size = {size}, cell = "IF_curr_exp", '
            f"params = {{ cm = 0.25, tau_refrac = 2.0 }} }}]\n"
        )
    for index in range(modules):
        text += f'[[stimulus]]\nto = "m{index}"\npoisson = {{ rate = 1800.0, weight = 0.02 }}\n'
        text += (
            f'[[projection]]\nfrom = "m{index}"\nto = "m{(index + 1) % modules}"\n'
            f"connect = {{ fixed_outdegree = 20 }}\nweight = 0.01\ndelay = 10\n"
        )
    text += '[[sensor]]\nname = "range"\nto = "m0"\nchannels = 32\ngain = 0.1\ndeadline = 5\ndelay = 20\n'
    text += '[[actuator]]\nname = "wheels"\nfrom = "m1"\nchannels = 2\ntau = 30.0\n'
    with open("m.toml", "w") as file:
        file.write(text)


def cluster_with_a_module_on_each_pair():
    """The two nodes that get no seat in the input log then hold both copies of one module."""
    write_model(list(itertools.combinations("abcde", 2)))
    cluster = Cluster("abcde")
    cluster.up()
    return cluster


def nodes_without_a_seat(run):
    names = [node["name"] for node in status(run)["nodes"] if "input_log" not in node["roles"]]
    need(len(names) == 2, f"without a seat: {names}")
    return names
