"""A node that is restored from a backup retires a member that is back in service, and so saved ticks and
accepted samples are lost. Only one disk is ever lost.

d has replaced a by the book, so b and c keep their first cluster file. d is away for repair and is retired,
and b's backup falls into that time. d returns, `cluster up` puts it back in service, and `verify` passes.
Later c pauses, and b and d save on. d is off for a while, and b is restored. b votes without d's answer, and
with c replaces what d has. Every command has the present file, and there is no `--without`.

Right: "a restarted member votes only once both others have answered". The control takes the backup a moment
later, when d is back in service.
"""

from pathlib import Path

from rigs.added_member import (
    await_verify,
    back_up,
    boot,
    cluster,
    restore_beside_a_paused_member,
    start_and_replace_a,
)
from rigs.case import CONTROL, need
from rigs.commands import poll, show

command = start_and_replace_a()
cluster.down("d")
peers = Path("data/b/peers").read_bytes()
need(cluster.retire("d")[0] == 0, "retiring d")
need(poll(lambda: Path("data/b/peers").read_bytes() != peers, 60), "b does not store that")
if not CONTROL:
    back_up("b")
cluster.write("bcd")
boot("d")
need(show("cluster", "up", "cluster.toml")[0] == 0, "putting d back in service")
await_verify()
if CONTROL:
    back_up("b")
restore_beside_a_paused_member("b", "c", command)
