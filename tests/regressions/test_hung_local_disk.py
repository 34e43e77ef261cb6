"""A command reads a local run's data folders itself, and one of them may be on a disk that hangs."""

import os
from pathlib import Path

import pytest
from bad_disks import strace_options
from commands import QUICK, attempt, under
from small_models import ring
from verdict import BrokenPromise, promise


@pytest.mark.xfail(raises=BrokenPromise, strict=True, reason="the command waits for the disk")
def test_a_local_run_is_read_beside_a_hung_disk(cli):
    cli("run", cli.write(ring()), "--out", "run", "--ticks", 1000, *QUICK)
    files = list(Path("run/nodes/node1").resolve().rglob("*"))
    # strace is the process that is killed at the end, which lets the command go.
    hung = under(cli, "strace", "-f", *strace_options("openat", "delay_enter=1000s", files, os.devnull))

    digest = attempt(hung, "digest", "run", seconds=30)
    with promise():
        assert digest.returncode == 0, digest.stderr
    assert digest.stdout == cli("digest", "run").stdout
