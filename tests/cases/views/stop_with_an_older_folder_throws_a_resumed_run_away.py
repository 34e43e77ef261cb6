"""`stop` with an older copy of the folder sets a finished run back to its earlier end, when two former
members are back before the present ones.

Runs end at tick 500 on a, b and c, and their folders are copied. The three are drained and replaced by the
book, and the runs go on to tick 5,000 on d, e and f. Later a and b are put back in the cluster file, with
their disks, and are up while d, e and f are down. `myelin stop COPY`, which clusters.md gives as the way to
bring a copy up to date, uses the present cluster file. It says "stopped at saved tick 500" and exits 0,
having founded the log anew. When d, e and f return, they set aside all later ticks and samples, if that
founding drew the higher number. That is every second time, so there are eight runs.

Right: `stop` refuses and names d, e and f, as with the present folder, or at least nothing is lost. The
control starts d, e and f before the `stop`.
"""

import os
import signal
import time

from rigs.case import CONTROL, need, verdict
from rigs.commands import my, poll, short, show
from rigs.views import difference, given_up, must_read, read, replaced_machines

RUNS = [f"r{i}" for i in range(8)]
cluster = replaced_machines(RUNS)
before = {}
for r in RUNS:
    need(my("resume", r, "--ticks", 5000)[0] == 0, "resume")
    before[r] = must_read(r, 5000)
    need(poll(lambda: my("verify", r)[0] == 0, 20), "verify")
cluster.down(how=signal.SIGTERM)
cluster.write("abdef")
cluster.up(*("abdef" if CONTROL else "ab"))
stopped = {r: show("stop", r + os.environ.get("SUFFIX", "-copy"), t=40) for r in RUNS}
if not CONTROL:
    cluster.up(*"def")
time.sleep(12)
show("cluster", "runs", "cluster.toml")
lost = {r: d for r in RUNS if (d := difference(before[r], read(r, 5000)))}
one = min(lost, default=None)
verdict(
    lost
    and f"{len(lost)} of {len(RUNS)} runs lost ticks. For {one}, stop gave "
    f"{short(stopped[one], 200)}. Of its 5,000 ticks, with every node back and "
    f"the present folder: {lost[one]}. {given_up()} chunks are renamed to *.given-up-*"
)
