"""The nodes of a local run exit one by one."""

import json
import os
import signal
import time

import pytest
from commands import ENDLESS
from harness import PATIENCE_S
from small_models import ring
from verdict import promise


@pytest.mark.race  # it sleeps while `status` asks
def test_status_outwaits_a_node_that_exits_after_the_members(cli, tmp_path):
    command = cli.start("run", cli.write(ring(4)), "--out", "run", "--ticks", ENDLESS, "--nodes", 4)
    cli.wait_for_saved("run", 100)
    # The command would end the nodes.
    os.kill(command.pid, signal.SIGSTOP)
    cli("stop", "run")
    for node in cli.status("run")["nodes"]:
        if "input_log" in node["roles"]:
            os.kill(node["pid"], signal.SIGKILL)
    with (tmp_path / "status.json").open("w") as out:
        status = cli.start("status", "run", "--json", stdout=out)
    time.sleep(4)
    command.process.kill()
    with promise():
        assert status.process.wait(PATIENCE_S) == 0
        assert json.loads((tmp_path / "status.json").read_text())["phase"] == "finished"
