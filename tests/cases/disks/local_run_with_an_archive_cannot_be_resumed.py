"""A local run that has an archive cannot be resumed. No fault is needed: `resume --ticks` stands for a minute
without a word, and ends with status 1 and "no node of r answers".

Right (disks.md): `resume` "goes on with the same archive". The control has no archive.
Cause: cli/run_commands.cpp opens Connection(folder) for check_archive_is_own while it holds the run's claim,
and before it has started the nodes. Session::nodes_are_gone takes the claim for a sign that nodes are coming.
"""

import os

from rigs.case import CONTROL, verdict
from rigs.commands import my, ok, short, show
from rigs.shared_cluster import model

os.mkdir("share")
ok(show("run", model(mods=2), "--out", "r", "--ticks", 500, *(() if CONTROL else ("--archive", "share"))))
resumed = my("resume", "r", "--ticks", 1000, t=150)
verdict(resumed[0] != 0 and short(resumed))
