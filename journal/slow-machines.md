# Where late ticks come from, and what to do with a slow machine

## The problem

With [slices](slices.md) the full `lab` kept pace, but three runs of 5 minutes had 0.3 to 3.1% of their ticks late, where 0.1% was the goal. `report` named links and modules all over the brain, which says little.
There were two kinds of lead: more slack in the steady state, and better handling of a machine that turns slow.

## Slack: batches are at a flat optimum

I wrote an event model of 24 machines with the real `lab` graph and the product's placement: senders first, both copies heard, riding along, a transit that grows with a machine's packets, and independent stalls of 3 ms.
It gives 194 messages a tick and 0.69 to 0.89 s a second unpaced, by the network, where real machines give 182 to 213 and 0.75 to 0.88. It is not in the repository.

| batch of a link with reach r | unpaced, where packets cost much; messages | where they cost little |
|---|---|---|
| **2r/3** | 0.894; 202 | 0.748 |
| r/2 | 0.877; 335 | 0.677 |
| 3r/4 | 0.908; 176 | 0.770 |
| r − 1 | 0.925; 157 | 0.800 |
| as large as the slack of its cycles allows, greedily | 0.917; 161 | 0.792 |
| cut down by its tightest cycle of up to 3 or 4 links, not 2 | 0.874 to 0.921; 207 to 322 | |
| 2r/3, the two copies sending half a batch apart | 0.892; 220 | 0.730 |
| r − 1, half a batch apart | 0.897; 171 | 0.760 |

Nothing gains 3% on the first network, and real machines had already lost with more messages. So neither a loop's real slack nor staggered copies were built. More telling: **no variant had a late tick when paced.** Independent stalls
are hidden by the twin. So the late ticks are not of the steady state.

## What a trace showed

A trial build logged each copy's lateness, thread time, round trip and stalls for every block, and I looked at them as a map of machines against time.

- Stalls are not independent. Three to eight machines of 26 have nearly all of them, for tens of seconds to minutes. A survey of a second does not find them all.
- A machine that lost its modules as too slow got them back after 10 s, and was as slow as before.
- While one copy trails, its twin is the only one on time. The late spells began when that twin had to send its tails to the substitutes: its round trip rose by 1 to 3 ms, which a loop of reach 9 through it could not afford.

I had blamed the input log's members for sitting on full machines. On set 6 they sat on idle ones with the old rule too, and no late tick was theirs. On set 11 half of them were, so I
forced members onto idle machines there. In turn, 25 s each: 27, 10 and 31% late, against 3.0, 0.06 and 5.4%. The two builds had separate trials, so their placements differed too, but there was no gain to keep.

## Options

Eight busy loops on one computing machine, on 40 machines. One run each, so these show a mechanism and no more.

| | late; worst, ms | the record waits, ms |
|---|---|---|
| drop the slow copies at once, substitutes wherever there is room, back after 10 s (set 7, 32 s) | 21.9%; 207 | 659 |
| the slow copies go on until one spare has caught up, and that is their new home; tails from the twin (set 7, 32 s; and 30 s) | 0.34%; 8. 2.9%; 25 | 120; 107 |
| **the same, with tails from the machine that is leaving** (set 9, 20 s) | none | 165 |

The first run's verdict was for saving late, which still takes the old way. Without any load of mine, on set 6, one verdict of the old kind made the record wait 314 ms, against 85 to 105 in two runs in which verdicts were switched off.
Switching them off for good would leave a module with one useful copy for minutes, so I did not.

Not built: replacing a machine for its stalls alone, before it trails. The spares are those that the survey liked least, and an idle machine does not show its stalls.

## Every set

Forty machines of 8 cores, MTU 1,500. Sets 1 to 5 are in [slices](slices.md).

| set | ping, p90, ms | bare run: late | the full `lab`: late; worst, ms |
|---|---|---|---|
| 6 | 1.4, 1.8 | 0.05% | 80 s: 0.005%; 1. With verdicts switched off, 80 s: none; 150 s: 0.015%; 5 |
| 7 | not measured | | 30 s: 0.23%; 8. The others had a slowed machine, above |
| 8 | 1.6, 2.6 | 0.18% | 20 s each, with reserves: 0.10%; 3, and 0.05%; 2, which had only 99.25% of its samples. Without: 1.6%; 7, and 0.05%; 4 |
| 9 | 1.7, 3.0 | 0.02% | only the run with a slowed machine |
| 10 | 1.8, 3.2 | 0.83% | 300 s: 0.75%; 41. Readers and replay equal |
| 11 | 1.7, 2.5 | 0.55%, with one side 188 ms late | 300 s: 13%; 115, with 80 changes of leader and 98.3% of its samples, so it does not count. I stopped its replay |

Set 11 is the worst so far. I cannot tell how much of that is its hosts, and how much reserves or the pairs in the tree: no older commit ran on it.

The floor is the bare run's. It has no input log and saves nothing, and is itself over 0.1% late within 6 s on three of these five sets.

On set 10, 400 modules had 30% of their ticks late with reserves and 2.4% without, in one run each, and on set 8 13% with. So runs of over 100 modules have none. On two sets of 200 machines of 4 cores they took 1.106 and 1.086 s a second
by default, which fills 100 machines, 1.54 on 60, and 1.10 and 1.12 on all 200, the last without reserves. The first of those accepted only 72% of its samples. Version 0.1.0 had 3.7% late on other such machines, and was not run on these.

First runs of a model still refuse 1 to 5% of their samples, in gaps of up to 120 ticks. I had blamed the rover's machine, which has just run the trial, but a bare timer there saw no stall of 15 ms during such a run.
