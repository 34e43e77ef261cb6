"""`resume` of a cluster's latest finished run exits 0 at once, and does not restore a lost module.

Both holders of a module come back with empty disks. The input log is whole. `verify` says "`myelin resume`
recomputes it from the input log", and recomputing.md says that this "also restores the record of a finished
run". But `resume` prints "some saved ticks have only one copy for now" (they have none) and the usual
summary, and exits 0. `digest` and `export` keep failing. It is a race that most commands lose, so this tries
four times.

Right: after a `resume` the record is back, with its digest.

CONTROL=1 makes another run in between, so that the resumed one is not the latest.
"""

import time

from rigs.case import CONTROL, confirm, need
from rigs.keeping import (
    ON_CLUSTER,
    call,
    cluster_with_a_module_on_each_pair,
    nodes_without_a_seat,
    ok,
    until,
    verifies,
)


def test():
    cluster = cluster_with_a_module_on_each_pair()
    options = ("--pace", "off", "--nodes", 5, *ON_CLUSTER)
    for run in ("first", "second", "third", "fourth"):
        ok("run", "m.toml", "--out", run, "--ticks", 5000, "--rover", *options)
        if CONTROL:
            ok("run", "m.toml", "--out", "after-" + run, "--ticks", 100, *options)
        need(verifies(run).status == 0, "the run does not verify")
        digest = ok("digest", run)
        holders = nodes_without_a_seat(run)
        cluster.crash(*holders)
        cluster.wipe(*holders)
        cluster.up(*holders)
        time.sleep(3)
        advice = call("verify", run)
        resumed = call("resume", run, limit=60)
        if not until(lambda: call("digest", run).out == digest, 10, 1):
            return False, f"{advice}; then {resumed}; then {call('digest', run)}"
    return True, f"the record came back each time: {resumed}"


confirm(test)
