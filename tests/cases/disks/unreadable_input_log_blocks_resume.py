"""One member's input.log cannot be read, as with a bad sector, and the run can no longer be resumed.

A local run has ended, and reading one node's input.log gives an error. The other two are intact.

Right: `resume` goes on, as it does when that file, or the whole data folder, is missing or has wrong bytes.
The file's mode stands in for the bad sector: it ends with the file, and EIO from pread() has the same effect.

CONTROL=1 damages the file's bytes in its place.
"""

import ctypes
import glob
import os
from pathlib import Path

from rigs.case import CONTROL, need, say, verdict
from rigs.commands import my, short
from rigs.core import model

PR_CAPBSET_DROP, CAP_DAC_OVERRIDE, CAP_DAC_READ_SEARCH = 24, 1, 2

if os.geteuid() == 0:  # so that file modes bind the programs too
    for capability in CAP_DAC_OVERRIDE, CAP_DAC_READ_SEARCH:
        need(ctypes.CDLL(None).prctl(PR_CAPBSET_DROP, capability, 0, 0, 0) == 0, "cannot drop a capability")
model(sensor=False)
need(my("run", "m.toml", "--out", "r", "--ticks", 1000, "--pace", "off", "--threads", 1)[0] == 0, "the run")
(log,) = glob.glob("r/nodes/node2/*/input-log/input.log")
if CONTROL:
    content = bytearray(Path(log).read_bytes())
    content[5] ^= 0x55
    Path(log).write_bytes(content)
else:
    os.chmod(log, 0)
resume = my("resume", "r", "--ticks", 2000, t=70)
say("resume:", short(resume, 330))
verdict(resume[0] != 0 and "resume fails with two intact members of three")
