"""A cluster whose connections and packets pass through relays, which can hold up either direction."""

import contextlib
import socket
import threading
import time
from collections import defaultdict

from cluster import Cluster
from packet_relay import PacketRelay

CLIENTS = "clients"


class RelayedCluster(Cluster):
    """Each party has a cluster file of its own, in which the others' ports are its doors to them."""

    def __init__(self, myelin, size):
        super().__init__(myelin, size)
        self.passable = defaultdict(threading.Event)  # by sender and receiver
        self.bytes_per_s = {}  # by sender, for each of its connections
        self.doors = []
        listening, self.routes = self.addresses, {}
        for offset, party in enumerate([CLIENTS, *range(size)], start=1):
            self.addresses = [
                (host, port if index == party else port + offset)
                for index, (host, port) in enumerate(listening)
            ]
            self.write(self.file if party == CLIENTS else f"n{party}.toml", "cluster.key")
            for index in set(range(size)) - {party}:
                self.passable[party, index].set()
                self.passable[index, party].set()
                self.doors.append(socket.create_server(self.addresses[index]))
                in_background(self.admit, self.doors[-1], party, index, listening[index])
                self.routes[party, index] = self.addresses[index], listening[index]
        self.addresses = listening
        self.packets = PacketRelay(list(self.routes.values()))

    def start(self, *indices):
        for_clients = self.file
        for index in indices or range(len(self.addresses)):
            self.file = f"n{index}.toml"
            super().start(index)
        self.file = for_clients
        return self

    def admit(self, door, caller, callee, address):
        with contextlib.suppress(OSError):
            while True:
                in_background(self.connect_through, door.accept()[0], caller, callee, address)

    def connect_through(self, near, caller, callee, address):
        with contextlib.suppress(OSError), near, socket.create_connection(address) as far:
            back = in_background(forward, far, near, self.passable[callee, caller])
            forward(near, far, self.passable[caller, callee], lambda: self.bytes_per_s.get(caller))
            back.join()

    def cut(self, senders, receivers):
        """One way. What is sent meanwhile arrives after the healing, when it is long out of date."""
        for (sender, receiver), passable in self.passable.items():
            if sender in senders and receiver in receivers:
                passable.clear()
        self.packets.order(
            held=[at for at, ends in enumerate(self.routes) if not self.passable[ends].is_set()]
        )

    def heal(self):
        for passable in self.passable.values():
            passable.set()
        self.packets.order(held=[])

    def close(self):
        self.heal()
        self.packets.close()
        for door in self.doors:
            door.shutdown(socket.SHUT_RDWR)
            door.close()


def in_background(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def forward(source, sink, passable, bytes_per_s=lambda: None):
    with contextlib.suppress(OSError):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(1 << 16):
            passable.wait()
            if rate := bytes_per_s():
                time.sleep(len(data) / rate)
            sink.sendall(data)
    passable.wait()
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)
