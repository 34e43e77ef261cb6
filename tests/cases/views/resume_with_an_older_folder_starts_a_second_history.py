"""`resume` with an older copy of the folder goes on from a run's earlier end on its former members, and what
it saves is later thrown away.

A run ends at tick 500 on a, b and c, and its folder is copied. The three are drained and replaced by the
book, and the run goes on to tick 5,000 on d, e and f. Later the old machines are put back in the cluster
file, with their disks, and are up while d, e and f are down. `myelin resume COPY`, with the present cluster
file, does not wait for those. It computes ticks that were already saved a second time, and exits 0. When d, e
and f return, one of the two histories is set aside.

Right: it refuses, and names d, e and f, as it does with the present folder. The control starts d, e and f
before the `resume`.
"""

import os
import signal
import time

from rigs.case import CONTROL, need, verdict
from rigs.commands import poll, short, show
from rigs.views import difference, given_up, must_read, read, replaced_machines

cluster = replaced_machines(["r"])
need(show("resume", "r", "--ticks", 5000)[0] == 0, "resume")
first = must_read("r", 5000)
need(show("verify", "r")[0] == 0, "verify")
cluster.down(how=signal.SIGTERM)
cluster.write("abcdef")
cluster.up(*("abcdef" if CONTROL else "abc"))
folder = os.environ.get("FOLDER", "r-copy")
resumed = show("resume", folder, "--ticks", 10000)
second = must_read(folder, 10000) if resumed[0] == 0 else None
if not CONTROL:
    cluster.up(*"def")
poll(given_up, 20)
time.sleep(4)
show("cluster", "runs", "cluster.toml")
lost = difference(first, read("r", 5000)), second and difference(second, read(folder, 10000))
verdict(
    any(lost)
    and f"resume with the copy gave {short(resumed, 90)}. With every node back, of the 5,000 ticks "
    f"read before it: {lost[0] or 'nothing is lost'}. "
    f"Of the 10,000 read after it: {lost[1] or 'nothing is lost'}. {given_up()} chunks are renamed "
    f"to *.given-up-*"
)
