"""Runs a command that must succeed."""

import subprocess

from rigs.case import PROGRAM


def cli(*words):
    done = subprocess.run([PROGRAM, *map(str, words)], capture_output=True, text=True, timeout=100)
    if done.returncode:
        raise RuntimeError(f"{words}: {done.stderr}")
    return done.stdout
