"""`verify` takes no node for silent that is at work, starting or just gone."""

import signal
import time
from pathlib import Path

from bad_disks import inject
from commands import ENDLESS, attempt, await_verified, begin, finish
from harness import wait_until
from lab import ON_CLUSTER, Lab
from small_models import ring
from verdict import promise


def test_verify_waits_for_a_check_of_over_a_minute(cli):
    lab = Lab(cli).start()
    cli.run(cli.write(ring(3)), "run", 1000, *(f"--snapshot-at={64 * n}" for n in range(1, 15)), *ON_CLUSTER)
    await_verified(cli, "run")
    snapshots = [file.resolve() for file in lab.data(0).glob("*/snapshots/*/*")]
    # The disk is slow, but no call takes so long that it would count as hung.
    assert len(snapshots) >= 28
    inject(cli, lab.nodes[0], "fadvise64", f"delay_enter={66_000_000 // len(snapshots)}", snapshots)

    verify = attempt(cli, "verify", "run")
    with promise():
        assert verify.returncode == 0, verify.stdout
        assert "waiting for the check of the files on n0" in verify.stderr


def test_verify_waits_for_a_local_run_whose_nodes_are_exiting(cli):
    run = cli.start("run", cli.write(ring(3)), "--out", "run", "--ticks", ENDLESS, "--nodes", 3)
    cli.wait_for_saved("run", 500)
    # The command is held up when it has ended its first node.
    strace = inject(cli, run, "kill", "delay_enter=1000s:when=3")
    run.signal(signal.SIGINT)
    wait_until(lambda: not Path("run/nodes/node0/.lock").exists(), "one node has exited")

    verify = begin(cli, "verify", "run")
    time.sleep(1)
    strace.signal(signal.SIGKILL)
    result = finish(verify)
    with promise():
        assert result.returncode == 0, result.stdout
