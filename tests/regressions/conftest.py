"""Fixtures for the tests of bugs that were found on the real programs."""

import contextlib
import os
import subprocess

import pytest
from built_package import cli  # noqa: F401
from commands import under
from hosts import Network, WiredLab


@pytest.fixture
def wired(cli):  # noqa: F811
    """wired(size) gives a cluster on a real network. From then on the test itself is on the host "desk"."""
    with contextlib.ExitStack() as stack:

        def build(size):
            if subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode != 0:
                pytest.skip("this user cannot make network namespaces")
            network = stack.enter_context(Network(f"myelin-{cli.mark[:8]}", [*range(size), "desk", "robot"]))
            stack.enter_context(network.on("desk"))
            stack.callback(cli.end_all)
            return WiredLab(cli, size, network)

        yield build


@pytest.fixture
def ordinary_user(cli):  # noqa: F811
    """Takes root's privileges from the program, so that file modes and the limits on sockets bind it."""
    if os.geteuid() == 0:
        cli.program = under(cli, "setpriv", "--bounding-set=-all", "--inh-caps=-all").program
