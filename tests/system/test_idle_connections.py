"""Callers without the key cannot use up the descriptors that a run needs."""

import contextlib
import os
import re
import resource
import signal
import socket

from cluster import Cluster
from harness import wait_until
from models import noisy_ring

LIMIT = 256


def limit_descriptors(pid):
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (LIMIT, LIMIT))


@contextlib.contextmanager
def idle_connections(address):
    with contextlib.ExitStack() as held:
        yield [held.enter_context(socket.create_connection(address)) for _ in range(LIMIT + 50)]


def test_strangers_leave_a_node_most_of_its_descriptors(myelin):
    cluster = Cluster(myelin).start()
    node = cluster.nodes[0].pid
    limit_descriptors(node)
    with idle_connections(cluster.addresses[0]) as idle:
        idle[0].recv(1)  # until it is turned away
        assert len(os.listdir(f"/proc/{node}/fd")) < LIMIT / 2
        wait_until(
            lambda: myelin("cluster", "status", cluster.file, status=None).returncode == 0, "it answers"
        )


def test_a_node_is_started_again_while_the_view_is_crowded(myelin, tmp_path):
    command = myelin.start("run", myelin.write(noisy_ring()), "--out", "run", "--ticks", 10**7, "--view")
    victim = myelin.wait_for_saved("run", 1)["nodes"][0]["pid"]
    limit_descriptors(command.pid)
    with idle_connections(("127.0.0.1", int(re.search(r"127.0.0.1:(\d+)", command.stderr())[1]))):
        os.kill(victim, signal.SIGKILL)
        command.wait_for("will be started again")

        def restarted():
            assert command.process.poll() is None, command.stderr()
            return myelin.status("run")["nodes"][0]["pid"] not in (None, 0, victim)

        wait_until(restarted, "the node is back")
    assert "will be started again" in (tmp_path / "run/run.log").read_text()
