"""A replicated archive is lost for good. `resume` ends with status 0 and recomputes nothing, the ticks stay
unreadable, and no message or page says what to do.

Right (promises.md): "losing it loses them until they are recomputed". The control makes the empty folder
DIR/myelin-ID by hand.
Cause: a missing folder always counts as an archive that is away (Restorer::find_loss, judge_item), and no
command makes it anew or takes the user's word that it is gone. So `verify` also fails for ever if it was only
one copy.
"""

import glob
import os
import shutil

from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, my, ok, poll, short, show
from rigs.shared_cluster import Cluster, model

os.mkdir("share")
Cluster("abcd").up()
archive = ("--archive", "share", "--archive-replicated")
ok(my("run", model(mods=2), "--out", "r", "--ticks", 13000, *ON_CLUSTER, *archive))
need(poll(lambda: not glob.glob("data/*/*/record/[0-9]*/*/[0-9]*"), 30), "the chunks do not move")
digest = my("digest", "r")
(folder,) = glob.glob("share/*")
shutil.rmtree(folder)
if CONTROL:
    os.mkdir(folder)
show("resume", "r")
after = my("digest", "r")
verdict(after != digest and short(after, 200))
