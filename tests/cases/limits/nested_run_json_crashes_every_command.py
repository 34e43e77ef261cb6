"""A run's folder whose run.json has deeply nested lists makes `status`, `digest` and `myelin.connect` die by
SIGSEGV.

Right: "run.json is damaged", with status 1 or 2. In the control the lists are 10 deep.
"""

import subprocess
import sys

from rigs.case import CONTROL, need, verdict
from rigs.limits import SMALL, my, text, write

need(
    my("run", write("s.toml", SMALL), "--out", "r", "--ticks", 50, "--pace", "off", "--threads", 1).status
    == 0,
    "a run",
)
depth = 10 if CONTROL else 200_000
write("r/run.json", text("r/run.json").replace('"format": 1', '"format": ' + "[" * depth + "]" * depth))
found = {command: my(command, "r").status for command in ("status", "digest")}
found["myelin.connect"] = subprocess.run(
    [sys.executable, "-c", "import myelin; myelin.connect('r')"], capture_output=True, timeout=60
).returncode
verdict(
    any(s not in (1, 2) for s in found.values()) and f"statuses, negative for a signal: {found}",
    held=f"statuses {found}",
)
