"""One wrong byte in an HDF5 file makes `import` die by SIGBUS, spin for ever, or take gigabytes.

The byte is in a number type's precision or size, or in the size of an object in the heap of texts.

Right: status 2 within seconds, as for other damage (or 0, if the damage does not matter). In the control no
byte is changed.
"""

from pathlib import Path

from rigs.case import CONTROL, verdict
from rigs.limits import show, sonata

sonata("n")
sound = Path("n/edges.h5").read_bytes()
int64 = sound.index(bytes.fromhex("100800000800000000004000"))
heap = sound.index(b"GCOL")
faults = []
for what, at, value in ("precision", int64 + 10, 0), ("size", int64 + 7, 255), ("heap", heap + 24, 18):
    damaged = bytearray(sound)
    if not CONTROL:
        damaged[at] = value
    Path("n/edges.h5").write_bytes(damaged)
    r = show("import", "n/config.json", "--out", what, t=30, most_mb=2000)
    if r.status not in (0, 2):
        faults.append(f"{what}: status {r.status} after {r.seconds:.0f} s with {r.mb} MB")
verdict(faults and f"one wrong byte in a file of {len(sound)}: " + "; ".join(faults))
