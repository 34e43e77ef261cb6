# The repair spread a stale log

- **Symptom.** An entry that a client had got was replaced (`--commands` seed 8307861 at f313e69b).
- **Cause.** A zone with two members of an ended run was lost, and the third member was away. The repair copied a former member's short log to the two empty disks. With it they had once been the members, so they elected a leader.
- **Fix.** While a member is silent, no log is copied that is known to be short.

In the same sweep (seed 8308747), `resume` called ticks lost that were not. The run seems to have gone on between two nodes' answers, so the command now looks a second time.
