"""A cluster for a robot in the same process."""

import json
import os
import random
import signal
import socket
import subprocess
import time
from pathlib import Path

from rigs.case import PROGRAM, need


class NotSetUp(Exception):
    pass


def spawn(*words, log=os.devnull, program=PROGRAM):
    with open(log, "ab") as out:
        child = subprocess.Popen(
            [program, *map(str, words)],
            stdout=out,
            stderr=out,
            stdin=subprocess.DEVNULL,
            start_new_session=True,
        )
    return child


def command(*words, timeout=60):
    return subprocess.run([PROGRAM, *map(str, words)], capture_output=True, text=True, timeout=timeout)


def until(holds, what, seconds=30):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        if result := holds():
            return result
        time.sleep(0.02)
    raise NotSetUp(f"waited {seconds} s in vain until {what}")


def free_address(host=None):
    for _ in range(200):
        address = (
            host or f"127.15.{random.randrange(1, 250)}.{random.randrange(1, 250)}",
            random.randrange(15000, 16000),
        )
        with socket.socket() as tcp, socket.socket(type=socket.SOCK_DGRAM) as udp:
            try:
                tcp.bind(address)
                udp.bind(address)
            except OSError:
                continue
        return f"{address[0]}:{address[1]}"
    raise NotSetUp("no free port")


class Cluster:
    file = "cluster.toml"

    def __init__(self, count=3):
        self.addresses, self.nodes = {}, {}
        command("keygen", "key")
        self.write([f"n{index}" for index in range(count)])
        self.up()

    def write(self, names):
        self.names = names
        for name in names:
            self.addresses.setdefault(name, free_address())
        tables = (f'[[node]]\nname = "{n}"\naddress = "{self.addresses[n]}"\nthreads = 1\n' for n in names)
        with open(self.file, "w") as file:
            file.write('key_file = "key"\n' + "".join(tables))

    def up(self, *names):
        for name in names or self.names:
            self.nodes[name] = spawn(
                "node", "--cluster", self.file, "--name", name, "--data", f"data/{name}", log=f"{name}.log"
            )

    def signal(self, number, *names):
        for name in names or self.names:
            if self.nodes[name].poll() is None:
                self.nodes[name].send_signal(number)

    def kill(self, *names):
        self.signal(signal.SIGKILL, *names)
        for name in names or self.names:
            self.nodes[name].wait(20)

    def run(self, model, out, ticks, *options):
        """Starts `myelin run`, and returns its process once the run's clock goes."""
        import myelin

        model.save(f"{out}.toml")
        child = spawn(
            "run",
            f"{out}.toml",
            "--out",
            out,
            "--ticks",
            ticks,
            "--cluster",
            self.file,
            *options,
            log=f"{out}.log",
        )
        until(lambda: os.path.exists(f"{out}/run.json") or child.poll() is not None, "the run has a folder")
        need(child.poll() in (None, 0), Path(f"{out}.log").read_text())
        with myelin.connect(out) as run:
            need(run.wait_until_running(30), "the run did not start")
        return child


def status(run):
    return json.loads(command("status", run, "--json").stdout)
