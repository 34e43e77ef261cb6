"""While its archive hangs, `verify` and `status` of an ended local run never return, and name the nodes
instead.

Right (disks.md): with an archive that hangs, readers "get an error that names it, and `verify` fails". A hung
disk is given up after 60 s at most. The control leaves the archive running. It needs bindfs, which BINDFS may
name.
Cause: after 4 s, await() in client/folder/hung_disks.cpp calls try_others, which lists the hung folder's
parent on the waiting thread. For an archive that is the hung mount itself. Every user of open_watched_folder
does so.
"""

import os
import shutil
import signal
import sys

from rigs.case import CONTROL, need, verdict
from rigs.commands import my, ok, poll, short, start
from rigs.shared_cluster import model
from rigs.statuses import UNSUPPORTED

BINDFS = os.environ.get("BINDFS", "bindfs")
if not shutil.which(BINDFS):
    sys.exit(UNSUPPORTED)
for folder in "store", "share":
    os.mkdir(folder)
options = ("-f", "-o", "attr_timeout=0,entry_timeout=0")
server = start([BINDFS, *options, "store", "share"])
need(poll(lambda: os.path.ismount("share"), 10), "the share is not mounted")
ok(my("run", model(mods=2), "--out", "r", "--ticks", 5000, "--archive", "share"))
if not CONTROL:
    server.send_signal(signal.SIGSTOP)
verified = my("verify", "r", t=100)
server.send_signal(signal.SIGCONT)
verdict(verified[0] == "HUNG" and short(verified))
