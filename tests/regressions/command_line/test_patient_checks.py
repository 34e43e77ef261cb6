"""`verify` takes no node for silent that is at work, starting or just gone."""

import signal
import time
from pathlib import Path

from bad_disks import inject
from commands import ENDLESS, attempt, await_verified, begin, finish, under
from harness import wait_until
from lab import ON_CLUSTER, Lab
from models import cells
from small_models import placed, poisson_module, ring
from verdict import promise


def test_verify_waits_for_a_check_of_over_a_minute(cli):
    lab = Lab(cli).start()
    model = "".join(placed(f"m{index}", (0, 1), cells("p", 10, "IF_curr_exp")) for index in range(3))
    cli.run(cli.write(model), "run", 1000, *(f"--snapshot-at={64 * n}" for n in range(1, 15)), *ON_CLUSTER)
    await_verified(cli, "run")
    snapshots = [file.resolve() for file in lab.data(0).glob("*/snapshots/*/[0-9]*")]
    # The disk is slow, but no call takes so long that it would count as hung.
    assert len(snapshots) >= 42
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


def test_verify_asks_a_node_whose_first_connection_failed(cli):
    Lab(cli).start()
    cli.run(cli.write(ring(3)), "run", 1000, *ON_CLUSTER)
    await_verified(cli, "run")
    # One node is refused three times.
    faults = ("-e", "inject=connect:error=ECONNREFUSED:when=3..5", "-e", "trace=connect", "-o", "calls.txt")
    verify = attempt(under(cli, "strace", "-f", *faults), "verify", "run")
    assert "INJECTED" in Path("calls.txt").read_text()
    with promise():
        assert verify.returncode == 0, verify.stdout


def test_a_run_on_many_nodes_is_verified_over_a_slow_link(cli, wired):
    lab = wired(8).start()
    model = "".join(poisson_module(f"m{index}", 10, 5.0) for index in range(99))
    cli.run(cli.write(model), "run", 320, *ON_CLUSTER)
    await_verified(cli, "run")
    lab.network.limit("desk", 1)
    verify = attempt(cli, "verify", "run", seconds=60)
    with promise():
        assert verify.returncode == 0, verify.stdout
