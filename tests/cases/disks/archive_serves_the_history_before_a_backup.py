"""All nodes of a cluster are set back to a backup, and the run is resumed with other samples. Readers then
get the archive's chunks of the abandoned history, with status 0.

Right: the record is what the input log gives, so a replay has the same digest. The control has no archive.
Cause: without a founding both histories have one generation, and so one folder in the archive. Only a local
`resume` calls check_archive_is_own. A node that lacks a chunk serves the archive's, and with a replicated
archive a holder tells another to do without a chunk without comparing the archive's with its own.
"""

import os
import shutil
import signal

from rigs.case import CONTROL, verdict
from rigs.commands import ON_CLUSTER, my, ok, poll, show
from rigs.shared_cluster import Cluster, model

ARCHIVE = () if CONTROL else ("--archive", "share", "--archive-replicated")
os.mkdir("share")
cluster = Cluster("abcd")
cluster.up()
model(mods=2, sensor=True, pins={0: "ab", 1: "ab"})
ok(my("run", "m.toml", "--out", "r", "--ticks", 1000, "--rover", *ON_CLUSTER, *ARCHIVE))
cluster.down(how=signal.SIGTERM)
for folder in "data", "r":
    shutil.copytree(folder, folder + ".backup")
cluster.up()
ok(show("resume", "r", "--ticks", 9000))
abandoned = show("digest", "r", "--to", 8192)
cluster.down(how=signal.SIGTERM)
for folder in "data", "r":
    shutil.rmtree(folder)
    os.rename(folder + ".backup", folder)
cluster.up()
show("resume", "r", "--ticks", 1700)
if show("resume", "r", "--ticks", 9000)[0] != 0:
    verdict(held="refused")
right = show("digest", "r", "--to", 8192)
spikes = my("export", "r", "spikes", "--from", 4096, "--to", 8192)
show("verify", "r")
cluster.destroy("a")
cluster.up("a")
poll(lambda: my("verify", "r")[0] == 0, 10)
cluster.down("b")
later = my("export", "r", "spikes", "--from", 4096, "--to", 8192)
show("digest", "r", "--to", 8192)
verdict(later[0] == 0 and later[1] != spikes[1] and "export gives other spikes than before, with status 0")
