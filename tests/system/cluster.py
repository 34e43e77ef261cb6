"""A cluster whose nodes are started one by one, each on a loopback address of its own."""

import errno
import random
import socket

PORT = 7400


def claim_network():
    """Loopback addresses that no test running beside this one gets, for as long as this process lives."""
    draw = random.SystemRandom()
    while True:
        network = f"127.{draw.randrange(1, 255)}.{draw.randrange(255)}"
        try:
            socket.create_server((f"{network}.254", PORT)).detach()
            return network
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise


class Cluster:
    """Nodes n0, n1, ... with their data in data0, data1, ..., none of them started yet.

    A run takes all of them, unless the cluster is `shared`.
    """

    shared = False

    def __init__(self, myelin, size=3):
        self.myelin = myelin
        self.file = "cluster.toml"
        self.nodes = {}
        network = claim_network()
        self.addresses = [(f"{network}.{index + 1}", PORT) for index in range(size)]
        self.listed = list(range(size))  # in the file, in this order
        myelin("keygen", "cluster.key")
        self.write(self.file, "cluster.key")

    def write(self, file, key_file):
        text = f'key_file = "{key_file}"\n'
        text += "" if self.shared else "exclusive = true\n"
        for index in self.listed:
            host, port = self.addresses[index]
            text += f'\n[[node]]\nname = "n{index}"\naddress = "{host}:{port}"\nthreads = 1\n'
        return self.myelin.write(text, file)

    def launch(self, index, myelin):
        arguments = ["--cluster", self.file, "--name", f"n{index}", "--data", f"data{index}"]
        self.nodes[index] = myelin.start("node", *arguments)

    def start(self, *indices):
        """Starts these nodes, or all, and waits until they listen."""
        for index in indices or self.listed:
            self.launch(index, self.myelin)
        for node in self.nodes.values():
            node.wait_for("listens")
        return self

    def kill(self, *indices):
        for index in indices or list(self.nodes):
            process = self.nodes.pop(index).process
            process.kill()
            process.wait()

    def move(self, index, beside):
        """Gives a node that is down the host of another, in the file."""
        host, port = self.addresses[beside]
        self.addresses[index] = (host, port + 1 + index)
        self.write(self.file, "cluster.key")

    def connect(self, index):
        return socket.create_connection(self.addresses[index])
