"""A cluster, with what happens to one over the years."""

import shutil
import signal

from cluster import Cluster
from commands import status_if_any
from harness import PATIENCE_S, wait_until

ON_CLUSTER = ("--cluster", "cluster.toml")


def index_of(node):
    """Of an entry in a status's "nodes"."""
    return int(node["name"].removeprefix("n"))


def without(*indices):
    """The options that give those nodes up."""
    return [word for index in indices for word in ("--without", f"n{index}")]


class Lab(Cluster):
    def data(self, index):
        return self.myelin.folder / f"data{index}"

    def input_log(self, index):
        (file,) = self.data(index).glob("*/input-log/input.log")
        return file

    def relist(self, *indices):
        self.listed = list(indices)
        self.write(self.file, "cluster.key")

    def retire(self, *indices):
        """Of nodes that are down, while the others are up."""
        self.relist(*self.others(*indices))
        self.myelin("cluster", "up", self.file)

    def launch_with(self, program):
        """Lets commands start the nodes."""
        file = self.myelin.folder / self.file
        file.write_text(f'launch = ["{program}"]\ndata = "data"\n{file.read_text()}')

    def start_under(self, wrapped):
        for index in self.listed:
            self.launch(index, wrapped)
            self.nodes[index].wait_for("listens")

    def others(self, *indices):
        return [index for index in self.listed if index not in indices]

    def signal(self, number, *indices):
        for index in indices or self.nodes:
            self.nodes[index].signal(number)

    def shut_down(self):
        self.signal(signal.SIGTERM)
        while self.nodes:
            self.nodes.popitem()[1].process.wait(PATIENCE_S)

    def cut_power(self):
        """Of the nodes and of every command."""
        self.myelin.end_all()
        self.nodes.clear()

    def lose_disk(self, index):
        shutil.rmtree(self.data(index))

    def replace_disk(self, index):
        self.kill(index)
        self.lose_disk(index)
        self.start(index)

    def with_role(self, run, role):
        nodes = status_if_any(self.myelin, run).get("nodes", [])
        return [index_of(node) for node in nodes if role in node["roles"]]

    def leader(self, run):
        return wait_until(lambda: self.with_role(run, "input_leader"), "the input log has a leader")[0]

    def has_three_voters(self, run):
        nodes = status_if_any(self.myelin, run).get("nodes", [])
        roles = [role for node in nodes if not node.get("trouble") for role in node["roles"]]
        return "input_leader" in roles and roles.count("input_log") == 3

    def holders(self, run):
        nodes = status_if_any(self.myelin, run).get("nodes", [])
        return sorted(index_of(node) for node in nodes if node["modules"])
