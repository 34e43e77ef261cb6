# Samples that left in time, and were refused

## The problem

In five minutes of the full `lab`, 1.17% of the rover's samples were refused, and five in six of those had left its process in time. 6% of its machine's time was stolen, and 7% of the nodes'.
A marker has only the arrival at the leader, so it could not tell a slow member from a slow sender.

## What was tried

Those machines' network is a tunnel in user space, so a stall holds packets up after `send` has returned, and before the receiver's kernel stamps them. The simulation's pauses do neither.
A throw-away change gave each simulated machine such a tunnel, which stands still for a share of the time, in exponential stretches of 2 ms as in `bad_weather.py`. One way took 0.9 to 1.1 ms.
Each row is `--mode noise --seeds 0..7`, 41,000 samples, with that mode's own pauses on top.

| every node's tunnel stands still for | the sender's | refused |
|---|---|---|
| 0 | 0 | 0 |
| 7% | 0 | 0.02% |
| 20% | 0 | 0.10% |
| 35% | 0 | 0.45% |
| 0 | 6% | 0.72% |
| 7% | 6% | **0.82%**; the real run had 0.98% |

The sender's machine fits that run. A sample has 3.9 ms to spare, and 6% × e^(−3.9/2) is 0.85%. Its three copies wait in one tunnel, while the rover's two threads let it leave on time, which is why few were late in leaving.
But the length of the stalls is a guess. So members were made to count the late samples that they had in time.

## What the count showed

**The guess that the sender explains nearly all was wrong** in the first run at full size that had the count. On 36 overloaded machines, 2,947 of 60,000 samples were refused, and all but 6 had left in time.
The two followers had had them in time 3,296 times between them. One node led for the whole minute, though its machine was bad in 76% of it, and the refused samples took 7.8 ms at the median to reach it.

A second run, on other machines, had 104 refused and a count of 195 between the followers.

The leader's network did not stall, but lagged, which the model lacked. A stall is noticed, and the grace waits it out. A lag holds up the witnesses' word as long as the samples, while messages keep coming. And the leader woke promptly, so it never handed over.

| option | |
|---|---|
| **A follower that has had 8 samples refused in 4 s, for which it could vouch, asks for the lead** | Chosen. The evidence is exact, the message existed, and a leader hands over at most once in 5 s |
| A grace as long as the lag | A seal 8 ms later leaves the modules none of their lead |
| Judge a sample by when it left | The deadline is the model's, and a sender's word would replace a fact |
| Send each sample again | The second copy waits behind the first |

`--mode noise` now ends some seeds with 2 s in which the leader gets everything 5 to 9 ms late. Over seeds 0 to 19 that cost 13,914 of 13,984 samples before, and 132 of 15,904 after: about 17 until the hand-over.

## Open

- It has not run on separate machines. There, see whether `late_samples.at_a_member_in_time` falls, and whether the hand-overs make ticks late.
- With all three members bad the lead only goes round. The controller now [moves seats](bad-weather.md#samples) to good machines.
- Nothing helps a sender whose own tunnel stands still, other than a longer deadline. By the model it needs under 1.5% of its time stolen.
