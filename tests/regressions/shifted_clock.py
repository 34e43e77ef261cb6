"""A clock that is wrong, or jumps, for the programs that preload a library."""

import struct
import subprocess
from pathlib import Path


def build_library(clock):
    """For programs that work in the present folder."""
    library = Path("libshifted_clock.so").absolute()
    source = Path(__file__).with_suffix(".c")
    subprocess.run(["gcc", "-shared", "-fPIC", f"-DSHIFTED={clock}", source, "-o", library], check=True)
    Path("clock-shift").write_bytes(bytes(8))
    return str(library)


def shift_by(seconds):
    with open("clock-shift", "r+b") as file:
        file.write(struct.pack("q", seconds))
