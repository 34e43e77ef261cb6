"""After one `cluster up` with a slip in a new machine's port, stored runs are never copied to that machine,
though the slip was corrected.

`cluster up` fails, as it should. The file is corrected, d is started, and `cluster up` and `cluster status`
succeed. But the older nodes keep the first address that they heard for the name. A drain, which needs d to
take over, then copies nothing.

Right: "no other node has to restart": the nodes take the corrected address, or the second `cluster up` says
what to do. In the control there is no slip.
"""

import os

from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER
from rigs.limits import SMALL, Cluster, my, show, text, write

c = Cluster("abcd")
four = text("cluster.toml")
write("cluster.toml", four[: four.rindex("[[node]]")])
c.up(*"abc")
need(
    show(
        "run", write("s.toml", SMALL), "--out", "stored", "--ticks", 5000, "--pace", "off", *ON_CLUSTER
    ).status
    == 0,
    "a run",
)
host, port = c.addr["d"]
if not CONTROL:
    while (wrong := c.address(host)[1]) == port:
        pass
    write("cluster.toml", four.replace(f"{host}:{port}", f"{host}:{wrong}"))
    need(show("cluster", "up", "cluster.toml").status != 0, "up fails")
write("cluster.toml", four)
c.up("d")
r = show("cluster", "up", "cluster.toml")
if r.status != 0 and "restart" in r.err:
    verdict(None, held="it says what to do: " + r.err)
need(r.status == 0 and my("cluster", "status", "cluster.toml").status == 0, "all are up")
r = show("cluster", "drain", "cluster.toml", "b", t=100)
verdict(
    r.status != 0
    and f"with all four nodes up, the drain of b with a run of 100 cells: {r}; d has {os.listdir('data/d')}",
    held=f"the drain took {r.seconds:.1f} s",
)
