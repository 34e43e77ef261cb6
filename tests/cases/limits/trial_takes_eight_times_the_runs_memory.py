"""At a step of 0.1 ms with delays of up to 100 ms, the trial takes eight times the memory of a real copy.
Under a limit, the kernel kills `check` and `run`.

The model has 50,000 cells and 5 million synapses. A holder needs under 300 MB, so a local run would fit in
1,500. But the trial grows to 2.4 GB, whatever the limit. Where it has room, it reports about 2.1 GB a copy,
so nodes that could run the model are refused.

Right: `check` answers, and `run` runs. In the control the delays end at 20 ms.
"""

import json

from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER
from rigs.limits import SMALL, Cluster, limited, my, show, write

write(
    "m.toml",
    "step = 0.1\n"
    + SMALL.replace("100", "50000")
    + 'initial = { v = { uniform = [-65, -50] } }\n[[projection]]\nfrom = "m"\nto = "m"\n'
    f"connect = {{ fixed_indegree = 100 }}\nweight = 0.0001\n"
    f"delay = {{ uniform = [0.1, {20 if CONTROL else 100}] }}\n",
)
group = limited(1500)
options = "--ticks", 600, "--pace", "off", "--split", "off"
checked = show("check", "m.toml", "--split", "off", group=group)
ran = show("run", "m.toml", "--out", "local", "--threads", 1, *options, group=group)
c = Cluster().up()
free = my("check", "m.toml", "--json", "--split", "off", *ON_CLUSTER, most_mb=5000)
need(
    free.status == 0 and show("run", "m.toml", "--out", "r", *options, *ON_CLUSTER, most_mb=5000).status == 0,
    "a run without a limit",
)
figures = (
    f"without a limit check took {free.mb} MB and planned "
    f"{json.loads(free.out)['modules']['m']['memory_bytes'] >> 20} for a copy; the nodes took "
    f"{c.peaks()}"
)
verdict(
    (checked.status, ran.status) != (0, 0)
    and f"in 1,500 MB, check has status {checked.status} and run {ran.status}; {figures}",
    held=figures,
)
