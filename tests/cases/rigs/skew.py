"""Gives one host a monotonic clock that can be stepped, stopped or made to drift, by a preloaded library.
Needs cc.
"""

import mmap
import os
import struct
import subprocess
import time
from pathlib import Path

SOURCE = Path(__file__).with_suffix(".c").read_text()


class Skew:
    def __init__(s, c, host):
        if not os.path.exists("skew.so"):
            subprocess.run(
                ["cc", "-O2", "-std=gnu11", "-shared", "-fPIC", "-o", "skew.so", "-xc", "-"],
                input=SOURCE,
                text=True,
                check=True,
            )
        with open(host + ".skew", "w+b") as f:
            f.truncate(4096)
            s.page = mmap.mmap(f.fileno(), 4096)
        s.offset = s.since = s.ppm = s.slot = 0
        c.env[host] = {"LD_PRELOAD": os.path.abspath("skew.so"), "SKEW": os.path.abspath(host + ".skew")}

    def set(s, step=0, ppm=None):
        now = time.monotonic_ns()
        s.offset += (now - s.since) * s.ppm // 10**6 + int(step * 1e9)
        s.since = now
        s.ppm = s.ppm if ppm is None else ppm
        s.slot ^= 1
        struct.pack_into("3q", s.page, 8 + 24 * s.slot, s.offset, s.since, s.ppm)
        s.page[0] = s.slot
