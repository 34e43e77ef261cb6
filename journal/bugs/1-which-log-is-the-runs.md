# Which input log is the run's: the design behind 1.2 to 1.18

Readers, the planner, the repair and the supervisor each decided whether a log was the whole log. Each had exemptions (a run that is over, a retired node, a new member, three seconds), and each exemption lost ticks.
Now every node gives a `Witness`, and `weigh` in `control/quorum.cpp` judges them. The manual has [the rule and its argument](../../docs/internals/founding.md#which-log-is-the-runs).

Choices that were not obvious:

- **A backup beside a stale member holds the same bytes as two members after a power cut,** and that must resume without the third. So a log notes its own file's inode and time of birth, and the time of each write. The folder's last saved mark backs that up.
- **The repair copies freely, and admits only under the rule.** Without admission a refilled or moved member of an earlier run would never count again.
- **A retired member is written off by the repair,** not founded away: a founding in the background would race with commands. That left a gap for a member that is listed again, which [a tester then showed](new-a-written-off-member-votes.md).
- **Every node begins with an empty log,** so that a new member can show that it has lost nothing.
- **One member silent and another retired at once** gives the same disks whether or not those two went on together. That takes `--without`. One history of the matrix test does so now.

Costs:

- Availability. Beside a silent member, `resume` needs the operator's word if a survivor's log is lost, damaged, restored or ends in a torn write. Readers also refuse after a power cut while a save lies past the commit mark,
  and when all members are retired and two nodes are silent. `verify` waits up to 15 s for the repair's admissions.
- Speed. One more sync each time that `input.log` is rewritten, a write of `run.json` each second on a cluster, and one more reading of a local run's input logs at `resume`.
- Space. Older logs stay until the run is deleted, and a run with a retired member has a third copy of its log's end.
- Format and protocol. The log's marks and the setup gained fields, and so did `Status`, `Holdings`, `Opened`, `Items` and the repair's orders.
