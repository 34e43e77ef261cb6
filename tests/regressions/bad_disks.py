"""Damaged files, and system calls that strace delays or fails."""

import copy
import os
import struct
import subprocess

import pytest
from commands import under
from harness import wait_until

SYNCS = "fsync,fdatasync"


def flip(file, at):
    with open(file, "r+b") as stored:
        stored.seek(at)
        (byte,) = stored.read(1)
        stored.seek(at)
        stored.write(bytes([byte ^ 0x55]))


def flip_at_share(file, share):
    flip(file, int(file.stat().st_size * share))


def records(file):
    """The offset and the bytes of each record in a stored file."""
    content, at, found = file.read_bytes(), 16, []
    while at + 16 <= len(content):
        (size,) = struct.unpack_from("<I", content, at)
        found.append((at + 16, content[at + 16 : at + 16 + size]))
        at += 16 + size
    return found


def strace_options(calls, fault, paths, log):
    injection = ["-e", f"inject={calls}:{fault}"] if fault else []
    return ["-o", log, "-e", f"trace={calls}", *injection, *(f"--trace-path={path}" for path in paths)]


def with_fault(cli, calls, fault, paths=(), log=os.devnull, everywhere=True):
    """A driver whose commands meet that fault: in all their threads and children, or in the main thread."""
    scope = ["-f", "--seccomp-bpf"] if everywhere else []
    # With -D the process that is started is the program, so that signals reach it.
    return under(cli, "strace", "-D", "-qq", *scope, *strace_options(calls, fault, paths, log))


def inject(cli, node, calls, fault, paths=(), log=os.devnull):
    """Gives a running node that fault, until the command that is returned is ended."""
    tool = copy.copy(cli)
    tool.program = "strace"
    strace = tool.start("-f", *strace_options(calls, fault, paths, log), "-p", node.pid)
    wait_until(strace.stderr, "strace has attached")
    if "Operation not permitted" in strace.stderr():
        pytest.skip("this user cannot trace a running process")
    strace.wait_for("attached")
    return strace


def with_own_disk(cli, folder, full=False):
    """A driver whose commands each find a copy of that folder on a small disk that is mounted there."""
    if subprocess.run(["unshare", "-rm", "true"], capture_output=True, check=False).returncode != 0:
        pytest.skip("this user cannot make mount namespaces")
    script = f'cd {folder} && mount -t tmpfs -o size=32m none "$PWD" && cp -a . "$PWD" && cd "$OLDPWD" && '
    if full:
        script += f"! cat /dev/zero > {folder}/filler 2> /dev/null && "
    return under(cli, "unshare", "-rm", "sh", "-c", script + 'exec "$0" "$@"')
