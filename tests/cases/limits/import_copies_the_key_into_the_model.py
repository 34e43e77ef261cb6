"""A received SONATA network makes `import` copy any file that its user can read, such as the cluster's key,
into the model.

The network's JSON and CSV files name only files in its own folder, and it has no links. But HDF5 lets a
dataset keep its bytes in another file (external storage). Here `syn_weight` keeps them in the cluster's key.
`import` exits 0 without a remark, and the key is then the model's weights: it goes wherever the model, a
run's folder or `export synapses` goes.

Right: refuse a dataset whose values lie outside its file, with status 2. In the control the weights are in
the file.
"""

import csv
import os
from pathlib import Path

import h5py
from rigs.case import CONTROL, FOLDER, need, verdict
from rigs.limits import my, show, sonata

os.mkdir("private")
need(my("keygen", "private/cluster.key").status == 0, "keygen")
key = Path("private/cluster.key").read_bytes()
sonata("received", nodes=len(key), edges=len(key))
if not CONTROL:
    with h5py.File("received/edges.h5", "a") as f:
        del f["edges/e/0/syn_weight"]
        f.create_dataset(
            "edges/e/0/syn_weight",
            (len(key),),
            "u1",
            external=[(FOLDER + "/private/cluster.key", 0, len(key))],
        )
r = show("import", "received/config.json", "--out", "model")
if r.status == 2 and not CONTROL:
    verdict(None, held="refused: " + r.err)
need(r.status == 0, r)
need(
    show("run", "model/model.toml", "--out", "run", "--ticks", 10, "--pace", "off", "--threads", 1).status
    == 0,
    "run",
)
rows = csv.DictReader(my("export", "run", "synapses").out.splitlines())
got = bytes(round(float(row["weight"])) for row in rows)
verdict(
    got == key
    and f"import exited 0 with no remark, and the weights in `export synapses` are all {len(key)} "
    f"bytes of a key outside the network's folder"
)
