# How the input log agrees

## The problem

A sensor sample has 15 ms between its deadline and the tick that uses it, and no tick may be over 10 ms late when any
one machine fails, the log's leader included. A member may also come back with an empty or old disk, which it cannot
tell from a normal restart. A throwaway prototype on etcd 3.4 committed in about 6 ms, lost 41 to 130 ms when members
were paused, and could not take back a member with an old disk. So the log is our own.

All times below are simulated, by the production code in `tests/sim/world`: round trip 1.2 ms, sync 0.4 ms, patience
6 ms, one entry a millisecond. None is from real machines.

## The shape

| Option | Verdict |
|---|---|
| A ballot for each entry | Not built. A take-over has to merge slots and fill holes, and the file needs a ballot in each. |
| Raft's terms | Not built. Inherited entries commit only with a new one, which adds a round to every take-over. |
| One ballot for the whole log | Chosen. A vote is `(ballot, length)`, and two votes in a ballot commit the shorter. |

That one rule serves the leader, the followers, a candidate and the offline reader. If both followers had synced the
dead leader's last entry, the candidate sees that in the first answer and can propose at once. The price is that a
follower must switch to a new leader's log in one step. So a catch-up is one message, which is acceptable because
compaction bounds it at a few megabytes.

## Take-over

A pre-vote would add a round trip. Instead `Prepare` is its own pre-vote: a member that still hears its leader
ignores it, and the candidate binds itself only on winning.

Time from the leader's power loss to the first commit of a new entry, over 1,000 seeds:

| | Median | Worst | Seeds over 15 ms, if 5% of syncs take 15 ms |
|---|---|---|---|
| First version (`e2325f8`) | 10.8 ms | 11.8 ms | 233 |
| Followers keep their connection open (chosen) | 8.9 ms | 10.0 ms | 216 |
| The same, but each promise is synced (`kRoundsAhead = 0`) | 9.3 ms | 10.6 ms | 314 |

The first version's extra 2 ms were a puzzle until a trace showed a handshake: followers never spoke to each other, so
the first `Prepare` had to open a connection. They now exchange a message a second. The last column is the real limit:
with one member dead, a commit needs both remaining disks, and no protocol hides a slow sync then.

## When followers hear of a commit

| The leader tells of its own sync | Messages an entry | The first follower applies, after the leader |
|---|---|---|
| at once (`kMarkWait = 0`) | 8.0 | -0.49 ms |
| with the next entry, or after 1.2 ms (chosen) | 4.0 | +0.05 ms |

Half a millisecond of 15 is not worth twice the messages. Both losers are one constant away from commit `3a46388`.

## Lost disks

The plan was to admit a restarted member by a ballot that all three had answered. Thinking through late replies showed
that this is the wrong condition. Its own answer adds nothing, and the others' answers may be older than its restart:
one of them can answer, then win a higher ballot with the old incarnation's promise. What matters is that the other two
answer *after* the new incarnation exists. So a ballot admits the incarnations known before it began. A restarted member
also needs no separate catch-up protocol: it follows like any other, and simply casts no vote.

The plan also had a member lose its vote after a disk error. It need not: its memory is whole, and it only ever reports
what it synced. It is a very slow disk until a fresh file is written.

## What the checks found

The seeded simulation found no disagreement, but three ways to stop for good:

- After a lost snapshot, the leader sent only what had come since, and never the snapshot again (84 of 12,000 seeds).
- The log stops if two members have lost their logs, and a new member is excused until it has had one. It gave up that
  excuse before syncing (10 of 16,000).
- A backlog of messages that echoed the clock of an earlier boot inflated the measured round trip, and with it the
  patience, to hours (1 of 16,000). A long pause could have done the same. There is now one sample for each round trip.

After these fixes 100,000 seeds pass. Planted faults, and the seeds that caught them:

| Fault | Simulation | Spin |
|---|---|---|
| A member votes from a lost disk | 32 of 200 | found |
| Appends are not synced | 323 of 500 | not modelled |
| A restart forgets promises | 50 of 500 | not tried |
| Any two members commit a change | 1 of 500 | found |
| A ballot admits a later incarnation | 0 of 500 | found |

The last two rows are why there is a model. Its first version passed 6 million states, unfinished, with two take-overs,
two entries and no change. It became small enough by leaving out steps that only make a member do less, and by dropping
votes for what is already committed.

**A wrong guess.** The design had a rule that a ballot whose log ends its epoch admits for that ballot only. An unfinished search
without the rule found nothing, an argument said that it was needless, and it was removed (`e2325f8`). The next
counterexample needed a step that the code does not take, so we narrowed the model to match. A search
with two disk losses in turn then found a 34-step run that needs it: the new member's campaign holds a promise that is
forgotten, and nothing in the old epoch ends that campaign. The rule and the wider model are back (`3a46388`),
and leaving the rule out is one of the planted faults.

**An assumption that was too strong.** We thought that a removed member's disk stops mattering when the change commits. Spin
showed a run in which a member that stays votes for the change and loses its disk, the other's vote completes the commit
later, and the removed member then returns with an old disk. Those are two stale disks among three members of one epoch, and we
found no cheap defence. The protocol is unchanged. The model's assumption and the manual now say that the removed member counts
until both that stay have their data.

Searches too large for `spec/check.sh`, run once to the end, with no violation:

| Take-overs | Entries | Change | Lost disks | States |
|---|---|---|---|---|
| 3 | 2 | no | 2 | 30 million |
| 3 | 1 | yes | 2 | 41 million |
| 2 | 2 | yes | 2 | 13 million |
| 3 | 2 | just committed at the start | 2 | 18 million |

**Vouching was left out of the model, and had a bug.** After a vouch, two voters of the new epoch may both lack the change, so the code refused to lead unless its
log ended in a change to the right members. Spin needed 320,000 states to find a log that ends in an earlier, uncommitted attempt at the same change. A directed
test then broke an invariant in the code, which 100,000 simulated seeds had not; with logs of equal length it would have led from the wrong entries. An epoch now
names the ballot that committed it. With that, 5.8 million states hold, and the old rule is a planted fault.

The rule for which members support a leader is about progress, not agreement, so it is checked as an invariant: a supporter can vote in the leader's ballot, or
win it the next one without the third member. The rule that the simulation once caught is another planted fault.

**Vouching had a second bug, found by reading the code against the model.** The model trusts only the new member without admission. The code
had one standing, *copy*, for both a new member and a damaged one, and told them apart by "no vote in this epoch". But damage hides votes. A member
whose file was damaged before a change of members learned the new epoch from the other survivor, passed for new, and became a voter at `resume`. In a
directed test the log then overwrote committed entries. Without a change of members the same two faults stopped it, as they should. The random faults
could not find this, since they never vouch for the stale disk; `resume` does, because it cannot know. A new member is now *intact*, like a restarted one, and
nobody can vouch for a *copy*. The stored numbers are the same.

Two changes in a row and compaction are covered by the simulation only.
