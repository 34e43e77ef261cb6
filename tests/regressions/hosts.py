"""Hosts in network namespaces, on one bridge with an MTU of 1,500. The machine's network is untouched.

Over loopback, nodes neither pace what they send nor cut datagrams, and no link can fail.
"""

import contextlib
import ctypes
import json
import subprocess

from cluster import PORT
from lab import Lab


def execute(line, script=None):
    subprocess.run(line.split(), input=script, text=True, check=True)


def enter(namespace):
    assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0


class Network(contextlib.ExitStack):
    """A host is a node's index or a name."""

    def __init__(self, prefix, hosts):
        super().__init__()
        self.prefix = prefix
        self.addresses = {host: f"192.0.2.{number}" for number, host in enumerate(hosts, start=1)}
        self.filtering = set()
        with contextlib.ExitStack() as made:
            for host in ["switch", *hosts]:
                execute(f"ip netns add {prefix}-{host}")
                made.callback(execute, f"ip netns delete {prefix}-{host}")
            self.ip("switch", "link add switch up type bridge")
            for host, address in self.addresses.items():
                self.ip(
                    "switch",
                    f"link add port-{host} type veth peer name wire netns {prefix}-{host}",
                    f"link set port-{host} master switch up",
                )
                self.ip(
                    host, f"address add {address}/24 dev wire", "link set wire mtu 1500 up", "link set lo up"
                )
            self.push(made.pop_all())

    def ip(self, host, *lines):
        execute(f"ip -n {self.prefix}-{host} -batch -", "\n".join(lines))

    @contextlib.contextmanager
    def on(self, host):
        """Moves this thread there for a while. The threads and processes that it starts stay there."""
        with open("/proc/thread-self/ns/net") as here, open(f"/run/netns/{self.prefix}-{host}") as there:
            enter(there)
            try:
                yield
            finally:
                enter(here)

    def drop(self, senders, receivers, only=""):
        """Loses the packets that go one way: all, or those that match an expression of nftables."""
        for receiver in receivers:
            sources = ", ".join(self.addresses[sender] for sender in senders if sender != receiver)
            chain = f"type filter hook input priority 0; ip saddr {{ {sources} }} {only} drop;"
            with self.on(receiver):
                execute("nft -f -", f"table ip faults {{ chain input {{ {chain} }}; }}\n")
            self.filtering.add(receiver)

    def cut(self, some, others):
        self.drop(some, others)
        self.drop(others, some)

    def heal(self):
        while self.filtering:
            with self.on(self.filtering.pop()):
                execute("nft delete table ip faults")

    def limit(self, host, mbit, queue_ms=50):
        """The speed of that host's link, both ways."""
        bucket = f"tbf rate {mbit}mbit burst {max(16000, 250 * mbit)} latency {queue_ms}ms"
        for side, device in (("switch", f"port-{host}"), (host, "wire")):
            execute(f"tc -n {self.prefix}-{side} qdisc replace dev {device} root {bucket}")

    def bytes_sent(self, host):
        shown = subprocess.check_output(f"ip -n {self.prefix}-{host} -s -j link show wire".split())
        return json.loads(shown)[0]["stats64"]["tx"]["bytes"]


class WiredLab(Lab):
    """Each node is on the host of its index."""

    def __init__(self, myelin, size, network):
        super().__init__(myelin, size)
        self.network = network
        self.addresses = [(network.addresses[index], PORT) for index in range(size)]
        self.relist(*range(size))

    def launch(self, index, myelin):
        with self.network.on(index):
            super().launch(index, myelin)
