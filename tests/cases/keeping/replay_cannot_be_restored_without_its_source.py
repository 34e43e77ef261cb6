"""A finished replay on a cluster cannot get a lost module back once its source has been deleted.

A user looks into a run with `replay --probe`, keeps the replay, and deletes the source. The replay has its
own whole input log. When both holders of one of its modules lose their disks, `verify` says "`myelin resume`
recomputes it from the input log", but `resume` refuses with status 2: "... no longer holds the run that is
being replayed". A local replay is restored in the same state.

Right: `resume` computes no new tick, so it needs no source, and restores the record (recomputing.md).

CONTROL=1 keeps the source.
"""

import itertools
import time

from rigs.case import CONTROL, confirm, hit, need
from rigs.keeping import ON_CLUSTER, Cluster, call, ok, status, verifies, write_model


def test():
    write_model([None] * 20, size=32)
    cluster = Cluster("abcdefg")
    cluster.up()
    options = ("--pace", "off", "--even", *ON_CLUSTER)
    ok("run", "m.toml", "--out", "source", "--ticks", 1000, "--rover", "--pace", "off", "--threads", 1)
    for attempt in range(8):
        replay = f"replay{attempt}"
        ok("replay", "source", "--out", replay, "--probe", "m0.p[0:2]:v", *options)
        others = [node for node in status(replay)["nodes"] if "input_log" not in node["roles"]]
        pairs = [
            (a["name"], b["name"])
            for a, b in itertools.combinations(others, 2)
            if set(a["modules"]) & set(b["modules"])
        ]
        if pairs:
            break
    hit(pairs, "every module has a holder with a seat")
    ok("run", "m.toml", "--out", "later", "--ticks", 100, *options)
    need(verifies(replay).status == 0, "the replay does not verify")
    digest = ok("digest", replay)
    if not CONTROL:
        ok("delete", "source", "--yes")
    cluster.crash(*pairs[0])
    cluster.wipe(*pairs[0])
    cluster.up(*pairs[0])
    time.sleep(3)
    advice = call("verify", replay)
    hit(advice.status != 0 or call("digest", replay).out != digest, "a third node has the module")
    need("no good copy" in advice.out + advice.err, f"nothing is lost: {advice}")
    resumed = call("resume", replay, limit=60)
    read = call("digest", replay)
    return read.out == digest, f"{resumed}; then {read}"


confirm(test)
