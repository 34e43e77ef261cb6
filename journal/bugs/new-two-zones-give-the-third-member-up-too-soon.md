# With two zones, the third member is given up too soon, or for too long

- **Found by** a model, as tester `u-core`.
- **How it showed.** A zone's loss took saved ticks and samples in three cases: the link between the leader and the third member was cut, and `verify` still passed; that member's disk stalled; or it stalled while it led.
- **Cause.** The leader went by its own view, and nobody took over. It waited 3 s, though a seat moves only once a disk counts as hung, after 5 s. Nodes that had not yet heard a new leader counted as lost, and a member could give up before it had waited. `verify` ignored the zones of a live run's last entries.
- **Fix.** A member that has heard the third one for 2 s, while the log has it as failed, asks once for the lead. A voter that stalls is awaited for 6 s. A node that hears no leader answers all the same. `verify` counts those entries' zones.
- **Test.** `LogSpreadTest`, `two_zones_lose_saves_beside_a_cut_link` and `two_zones_lose_saves_beside_a_stalled_disk`.
- **Cost.** A hung disk under the third member holds samples for 5 s, and not 3 s.

## A stall under a third member that leads

- **How it showed.** `two_zones_lose_saves_beside_a_stalled_disk` still failed at times. The seat had not gone to the other zone, as was first thought: it had not moved at all. In 2 of 6 traced runs it moved only 6.3 s after the change of leader, and so after the wait was over.
- **Cause.** A new leader sends no bulletin until the third member has synced what it inherited. So every node reported "it hears no leader". That hid the hung disk, and ruled out the idle nodes as successors. The wait ran out, and ticks were saved in one zone until the next repair.
- **Fix.** A node reports its disk's trouble first. While the leader's own node hears no leader either, that is held against neither a successor nor the member, whose seat would otherwise go to and fro.
- **Tried.** With only the first change, the member was given up as soon as its disk counted as hung.
- **Test.** `LogSpreadTest.ItsSeatMovesIfItsDiskHangsBeforeAnyoneHasHeardOfTheNewLeader`. The case held in 7 of 7 runs, and in each the seat moved before the new leader had decided anything.
- **Open.** The case stays marked, since so few runs cannot rule out a rare failure. A disk that has just been slow counts as hung later, which has [its own fix](two-zones-give-up-a-disk-that-hangs-after-a-stall.md).
