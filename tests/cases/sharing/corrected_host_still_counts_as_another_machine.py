"""An added node whose wrong address had another node's host is still of no use once that is corrected.

The operator copies c's block for the new node d, and changes the name and the port but not the host. `cluster
up` fails. The host is corrected, d is started, and `cluster up` succeeds. A drain of b, which needs d, then
stands still.

Right: "If its address was wrong, correct it and give the file to `cluster up` again" (sharing.md).

CONTROL=1 has no slip.
"""

from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, my, ok, short, show
from rigs.shared_cluster import Cluster, model

c = Cluster("abc")
c.up()
model()
ok(my("run", "m.toml", "--out", "stored", "--ticks", 5000, "--pace", "off", *ON_CLUSTER))
c.write("abcd")
right = c.addr["d"]
if not CONTROL:
    c.addr["d"] = c.address(c.addr["c"].split(":")[0])
    c.write("abcd")
    need(show("cluster", "up", "cluster.toml")[0] != 0, "up fails")
c.addr["d"] = right
c.write("abcd")
c.up("d")
ok(show("cluster", "up", "cluster.toml"))
drain = show("cluster", "drain", "cluster.toml", "b", t=100)
verdict(drain[0] != 0 and "with four machines up, the drain of b: " + short(drain), held="b was drained")
