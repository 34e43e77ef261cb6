"""A cluster's nodes on this machine, and the faults that can strike them."""

import os
import shutil
import signal
import subprocess
import sys
import time
from contextlib import ExitStack
from ipaddress import IPv4Address
from pathlib import Path
from typing import IO

from program import BenchmarkError, Process, Program

FAULT_S = 5
MOST_NODES = 253  # on wires, where the next address is the clients'
INSIDE = "MYELIN_BENCHMARK_HAS_OWN_NETWORK"


def enter_own_network() -> None:
    """Starts this script again in a network namespace, where it may make links without being root."""
    if INSIDE not in os.environ:
        command = ["unshare", "--net", *["--map-root-user"] * (os.getuid() != 0), sys.executable, *sys.argv]
        os.execvpe(command[0], command, {**os.environ, INSIDE: "1"})


def _configure(command: str, prefix: list[str] | None = None) -> None:
    if subprocess.run([*(prefix or []), *command.split()], check=False).returncode != 0:
        raise BenchmarkError(f"cannot set the network up: {command}")


class LocalCluster:
    """On loopback addresses, or with `wire_mbit` in namespaces of their own, after enter_own_network()."""

    def __init__(self, myelin: Program, folder: Path, stack: ExitStack, errors: IO[str]) -> None:
        self.file = folder / "cluster.toml"
        self._myelin, self._stack, self._errors = myelin, stack, errors
        self.zones: dict[int, str | None] = {}  # of each listed node
        self._threads, self._exclusive = 1, False
        self._wire_mbit: int | None = None
        self._prefixes: dict[int, list[str]] = {}
        self._nodes: dict[int, Process] = {}
        self._cores: dict[int, list[int]] = {}
        self._busy_loops: list[Process] = []

    def confine(self, index: int, cores: list[int]) -> None:
        """Gives a node cores of its own, before it starts."""
        self._cores[index] = cores

    def start(
        self, nodes: int, threads: int, wire_mbit: int | None, zones: int = 0, shared: bool = False
    ) -> None:
        """The nodes take turns in the zones."""
        self._threads, self._wire_mbit = threads, wire_mbit
        self._myelin.output("keygen", self.file.with_name("key"))
        # An earlier release, which may take turns with this one, gives a run every node unasked.
        self._exclusive = not shared and "drain" in self._myelin.output("cluster", "--help")
        self.zones = {index: f"z{index % zones}" if zones else None for index in range(nodes)}
        self._write_file()
        if wire_mbit:
            _configure("ip link add name switch up type bridge")
            _configure(f"ip address add {self._host(MOST_NODES)}/24 dev switch")
            # A bridge would take the address of one of its ports, and change it when that one is cut.
            _configure("ip link set switch address 02:00:00:00:00:01")
            _configure("ip link set lo up")
        for index in range(nodes):
            self._start_machine(index)

    def add(self, index: int, zone: str | None) -> None:
        """Lists a new node, and starts it."""
        self.zones[index] = zone
        self._write_file()
        self._start_machine(index)

    def remove(self, index: int) -> None:
        self.destroy(index)
        del self.zones[index]
        self._write_file()

    def _host(self, index: int) -> IPv4Address:
        return IPv4Address("10.0.0.1" if self._wire_mbit else f"127.{os.getpid() % 250 + 1}.0.1") + index

    def _write_file(self) -> None:
        text = 'key_file = "key"\n' + "exclusive = true\n" * self._exclusive
        for index, zone in self.zones.items():
            text += f'[[node]]\nname = "n{index}"\naddress = "{self._host(index)}:7400"\n'
            text += f"threads = {self._threads}\n" + (f'zone = "{zone}"\n' if zone else "")
        # Commands that are running read it too.
        draft = self.file.with_suffix(".draft")
        draft.write_text(text)
        draft.replace(self.file)

    def _start_machine(self, index: int) -> None:
        if self._wire_mbit:
            self._plug_in(index, str(self._host(index)), self._wire_mbit)
        self.start_node(index)

    def _spawn(self, command: list[str]) -> Process:
        process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=self._errors, text=True)
        self._stack.enter_context(process)
        self._stack.callback(process.kill)
        return process

    def _plug_in(self, index: int, address: str, mbit: int) -> None:
        # The namespace outlives the node, as a machine does.
        machine = self._spawn(["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"])
        assert machine.stdout
        machine.stdout.readline()
        inside = self._prefixes[index] = ["nsenter", "--net", f"--target={machine.pid}"]
        _configure(f"ip link add name port{index} type veth peer name wire netns {machine.pid}")
        _configure(f"ip link set port{index} master switch up")
        _configure(f"ip address add {address}/24 dev wire", inside)
        _configure("ip link set wire up", inside)
        _configure(f"tc qdisc add dev wire root tbf rate {mbit}mbit burst 16k latency 100ms", inside)

    def start_node(self, index: int) -> None:
        name = f"n{index}"
        node = ["node", "--cluster", self.file, "--name", name, "--data", self.file.with_name(name)]
        prefix = self._prefixes.get(index, [])
        if index in self._cores:
            prefix = [*prefix, "taskset", "--cpu-list", ",".join(map(str, self._cores[index]))]
        self._nodes[index] = self._spawn([*prefix, *self._myelin.command(*node)])

    def pid(self, index: int) -> int:
        return self._nodes[index].pid

    def lose(self, index: int) -> None:
        self._nodes[index].kill()

    def destroy(self, index: int) -> None:
        """Loses its disk too."""
        self.lose(index)
        self._nodes[index].wait()
        shutil.rmtree(self.file.with_name(f"n{index}"))

    def crowd(self, index: int, loops_on_a_core: int) -> None:
        """Starts busy loops on the cores of a confined node."""
        for core in self._cores[index] * loops_on_a_core:
            loop = ["taskset", "--cpu-list", str(core), "sh", "-c", "while :; do :; done"]
            self._busy_loops.append(self._spawn(loop))

    def end_crowding(self) -> None:
        while self._busy_loops:
            self._busy_loops.pop().kill()

    # Each fault returns once it is over.

    def kill(self, index: int) -> None:
        self.lose(index)
        time.sleep(FAULT_S)
        self.start_node(index)

    def pause(self, index: int, seconds: float = FAULT_S) -> None:
        self._nodes[index].send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        self._nodes[index].send_signal(signal.SIGCONT)

    def slow(self, index: int) -> None:
        """Lets it run for 2 ms in every 20."""
        until = time.monotonic() + FAULT_S
        while time.monotonic() < until:
            self.pause(index, 0.018)
            time.sleep(0.002)

    def cut(self, index: int) -> None:
        _configure(f"ip link set port{index} nomaster")
        time.sleep(FAULT_S)
        _configure(f"ip link set port{index} master switch")
