# Two computing copies, or checkpoint and replay

## The problem

A machine's loss must cost almost no time. Data is on two machines either way. The question is whether the second holder should also
compute (`--copies 2`), or only store what the first ships to it and, after a failure, load a checkpoint and replay (`--copies 1`).
Both are built, and share one recovery path, so the choice is the default.

## Measured

`benchmarks/failover.py lab --nodes 4 --threads 1 --link-delay 0.5+0.2 --victims leader --repeats 3`, at 79994be: 2,000 neurons a module,
15 s with the fault at 5 s, the rover, every record checked against its replay. Each row ran on a machine of its own with 8 shared cores
(AMD EPYC, Zen 5), so core-seconds compare only roughly between rows. The victim holds modules and leads the input log. Ranges are over
the three runs.

| fault | copies | worst lateness, ms | late ticks | saving stalls, s | computing copies back, s | core-s a second | messages a tick |
|---|---|---|---|---|---|---|---|
| none | 1 | -1.7 to 1.6 | 0 to 4 | 0.05 | | 2.8 to 2.9 | 12.4 to 12.5 |
| none | 2 | -7.4 to -6.7 | 0 | 0.04 | | 3.1 to 3.2 | 7.0 to 7.3 |
| killed | 1 | 908 to 925 | 1,554 to 1,802 | 0.93 to 0.96 | 0.9 to 1.0 | 1.5 to 1.8 | 9.8 to 10.2 |
| killed | 2 | -2.6 to 4.5 | 0 to 33 | 0.83 to 0.84 | 1.6 to 2.5 | 3.0 to 3.3 | 6.3 to 6.5 |
| paused 5 s | 1 | 939 to 1,018 | 7,087 to 11,727 | 0.95 to 1.11 | 1.2 | 3.6 | 12.7 to 13.1 |
| paused 5 s | 2 | 0.9 to 4.3 | 6 to 60 | 0.85 to 0.88 | 1.6 to 3.0 | 4.1 to 4.5 | 7.1 to 7.6 |
| 10 times slower | 1 | 4,262 to 4,370 | 9,972 to 9,988 | 0.27 to 0.33 | 5.0 | 3.0 to 3.1 | 14.1 to 14.2 |
| 10 times slower | 2 | -2.6 to 6.8 | 0 to 50 | 0.27 to 0.28 | 2.5 to 3.0 | 3.5 to 3.9 | 6.7 to 6.9 |

## The choice

Two copies, by default. With one, every module behind the lost one stalls for the 750 ms of detection and the replay, and then the whole brain
has to win back a second through its tightest loops, which takes up to twelve. Shorter detection would not close the gap: a full-size module's
checkpoint is up to 4 s old, and replaying it takes seconds.

I expected two copies to cost twice the messages. They cost fewer: two mirror sides of two nodes each have one peer, where one copy spread
over four nodes has three, and ships its blocks as well. And they hide ordinary jitter, since a tick counts when either copy has it.
At this size the cores are nearly equal too, because waking and messaging outweigh computing. At full size computing dominates and two copies
should cost close to double; that was not measured with one copy on separate machines.

With one copy a slow node is never replaced. The rule that finds one compares it with a twin that keeps time, and a standby only ever has
what the slow node shipped. It costs time only, and a slow node cannot be told from a model that is too large.

A later rule does replace it: the one late node that never waits is to blame. The [independent check](independent-check.md) then saw it strike
a sound node three times, each within a second of another node's failure. I first suspected a new leader's stale view. Reading the rule gave three other ways,
and a unit test showed each. All need a module that depends on no late one, which the check's model has and `lab` has not:

- Its node keeps time, then takes over a late module, and seems to have lost all that time at once. The watch now starts afresh when the tick of a node's hindmost copy goes back.
- It waits for the clock, not for a feed, so its node seemed never to wait. Only late copies count now.
- Once its tail is full it slows to the pace of the run, far ahead of the rest. A node must now be about as late as the latest.

The check's run was not kept, so I cannot say which of them it met. `run.log` now gives the reason for each verdict.

The next check found the opposite fault. A node that was stopped for nine tenths of the time was replaced in only 4 of 12 trials, before and after that fix.
"Never waits" meant in at most a fifth of its reports, and such a node waits for round trips in 25 to 45% of them. The sound ones wait in 74 to 90%.
Raising the limit alone would let a busy but sound node qualify beside a mildly slow one, and then neither is blamed. So the rule now compares: the node that waits least,
if that is at most half the time and the next waits 1.5 times as much. It replaced the slowed node in 13 of 13 trials, after 1.1 to 1.5 s, and blamed nobody in 7 with a kill or a pause.

## On separate machines

`lab --neurons 20000 --seed 7` on 19 machines, round trip 2.2 ms, 80 s, with six faults in turn: two members paused, a member's power cut,
a partition, another power cut, and a node ten times slower. The worst lateness at each, in ms:

| | pause | pause | power | partition | power | slow |
|---|---|---|---|---|---|---|
| bulk connections unlimited | none | 16 | 8 | 11 | 6 | 15 |
| paced at 25 MB/s | none | 1 | 6 | 3 | 10 | 8 |

The late ticks did not come with the failure, but 750 ms after it, with the repair. The twin that was keeping time sent megabytes to the new
holders at once, and its frames queued behind them. The kernel's pacing of those connections is one socket option. Each row is one run, and the
second had 79 samples in a row refused as late, at 13 s, between two faults; I did not find the cause.
