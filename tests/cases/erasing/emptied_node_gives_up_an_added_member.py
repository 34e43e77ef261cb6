"""A node that has come back with an empty disk takes an added member for given up, unnoticed. The next lost
disk then costs saved ticks and accepted samples.

d has replaced a by the book, so b and c keep their first cluster file. b loses its disk, and is started "as
you did before" (failures.md). It catches up, `cluster up` is typed, and `verify` passes. Later b pauses, and
c and d save on. d is off for a while, and c is restored from a backup: the one
lost disk. b and c elect without d, and save those ticks again with other input. Every command has the present
file, and there is no `--without`.

Right: a member that nobody has retired is waited for. The control starts b with the present file.
"""

from rigs.added_member import (
    await_verify,
    back_up,
    boot,
    cluster,
    restore_beside_a_paused_member,
    start_and_replace_a,
)
from rigs.case import CONTROL, need
from rigs.commands import show

command = start_and_replace_a()
cluster.destroy("b")
boot("b", present=CONTROL)
await_verify()
need(show("cluster", "up", "cluster.toml")[0] == 0, "cluster up")
await_verify()
show("status", "r")
back_up("c")
restore_beside_a_paused_member("c", "b", command)
