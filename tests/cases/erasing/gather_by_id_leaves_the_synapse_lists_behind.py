"""`gather ID --cluster FILE` leaves a model's listed synapses behind, exits 0, and `verify` passes. Once the
original is deleted, the network is gone.

A model with a synapse file runs on a cluster, and the run's folder is lost. It is gathered by its id,
verified and deleted from the cluster, as failures.md advises for a full disk. commands.md says that such a
copy lacks only "the model's text and `run.log`". But it cannot be replayed or forked, and gives no synapses.

Right: the copy has the lists, which the nodes keep. The control gathers by the folder.
"""

import os
import shutil

from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, my, short, show
from rigs.shared_cluster import Cluster, model, runs

cluster = Cluster("abc")
cluster.up()
model(mods=2)
with open("synapses.csv", "w") as rows:
    rows.write("source,target,weight,delay\n")
    for i in range(2000):
        rows.write(f"{i % 100},{i * 37 % 97},{0.01 + i / 1e5},{5 + i % 7}\n")
with open("m.toml", "a") as file:
    file.write('[[projection]]\nfrom = "m0.p"\nto = "m1.p"\nconnect = { file = "synapses.csv" }\n')
need(show("run", "m.toml", "--out", "r", "--ticks", 1000, "--pace", "off", *ON_CLUSTER)[0] == 0, "the run")
digest, synapses = my("digest", "r"), my("export", "r", "synapses")
need(digest[0] == 0 and synapses[0] == 0, "reading the original: " + synapses[2])
run = runs()[0]["id"]
gathered = show("gather", *(("r",) if CONTROL else (run, *ON_CLUSTER)), "--out", "kept")
shutil.rmtree("r")
os.remove("synapses.csv")
need(gathered[0] == 0 and show("verify", "kept")[0] == 0, "gather and verify")
need(my("delete", run, *ON_CLUSTER, "--yes")[0] == 0, "delete")

faults = []
again = my("export", "kept", "synapses")
if again[:2] != synapses[:2]:
    faults.append(f"export synapses gives other rows: {short(again, 200)}")
for out, command in (
    ("replayed", ("replay", "kept")),
    ("forked", ("fork", "kept", "--at", 512, "--ticks", 1000, "--pace", "off")),
):
    result = show(*command, "--out", out, "--threads", 1)
    if result[0] != 0 or my("digest", out)[1] != digest[1]:
        faults.append(
            f"{command[0]} gives {'other spikes, with ' if result[0] == 0 else ''}{short(result, 200)}"
        )
verdict("; ".join(faults))
