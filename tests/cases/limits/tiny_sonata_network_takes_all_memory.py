"""A SONATA network of four neurons and a few kB makes `import` take memory without bound.

(a) Each of its dynamics_params claims 100 million values, of which none is stored and four are used. Each is
read whole and all are kept: 800 MB for every 300 bytes of file. (b) Its file of types is /dev/zero, which is
read as one line until memory ends. The script ends the command at 3 GB.

Right: import it in little memory, or refuse it with status 2. In the control the datasets have four values
and the file is plain.
"""

import os

import h5py
from rigs.case import CONTROL, verdict
from rigs.limits import show, sonata, write

sonata("a")
with h5py.File("a/nodes.h5", "a") as f:
    for name, value in {
        "C_m": 250,
        "tau_m": 10,
        "E_L": -70,
        "V_th": -55,
        "V_reset": -70,
        "I_e": 0,
        "t_ref": 2,
    }.items():
        f.create_dataset(
            "nodes/v1/0/dynamics_params/" + name, (4 if CONTROL else 100_000_000,), "f8", fillvalue=value
        )
config = sonata("b")
if not CONTROL:
    config["networks"]["nodes"][0]["node_types_file"] = "/dev/zero"
write("b/config.json", config)
faults = []
for n, what in ("a", f"a nodes.h5 of {os.path.getsize('a/nodes.h5')} bytes"), ("b", "/dev/zero as the types"):
    r = show("import", n + "/config.json", "--out", n + "-model", t=60, most_mb=3000)
    if r.status not in (0, 2) or r.mb > 1000:
        faults.append(f"{what}: {r.mb} MB after {r.seconds:.0f} s, status {r.status}")
verdict("; ".join(faults))
