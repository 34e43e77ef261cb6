# Seats on bad machines, and the first ticks

## The problem

In the full `lab`, [the input log held up 35 to 43% of the late ticks](where-time-goes.md#the-table), and some 30 ticks were late at the start. Neither had been traced.

Throw-away stamps timed each slow proposal, sync, commit and change of leader, and each seal's arrival at its module. Two sets of 36 machines ran them, both without AVX-512, so `lab` had 120,000 neurons a module.
No run was replayed. These are all the runs, in their order:

| set | build | s | late, %; worst, ms | late ticks: by the log; others | of them, in the first 200 | refused, %; the rover's stolen time | seats moved |
|---|---|---|---|---|---|---|---|
| 12 | 2c7e7884 | 20 | 0.71; 9 | 102; 39 | 25 | 0.13; 1% | 0 |
| | the same processes | 180 | 0.001; 1 | 1 in all | 0 | 0.49; 6% | 1 |
| 13 | both changes | 70 | 0.57; 17 | **39**; 360 | **0** | 0.48; 10% | 7 |
| | 2c7e7884 | 70 | 3.46; 37 | 1,942; 477 | 128 | 0.50; 5% | 2 |
| | 2c7e7884 | 60 | 0.63; 12 | 337; 40 | 16 | 0.13; 2% | 2 |
| | both changes | 60 | 1.17; 26 | **76**; 623 | **0** | 0.06; 2% | 6 |

On set 13 the nodes were started anew for each run.

## The input log

A seal reaches its module 6 or 7 ms after its first tick began, and makes a tick late from 20. What takes that long is the members' machines, when two stall in turn or the leader does for over 12 ms.
In the first run the three members had 9 to 12% of their time stolen, against a mean of 2%, and kept their seats. Seats go to idle machines, and the plan leaves the worst ones idle.
A copy leaves a bad machine within a second. A seat left only once the mean over 30 s had passed 15%, and then none did for 30 s, 60 s and so on. Meanwhile the lead went round the three, 18 times in the worst run.

A thread on each machine of set 13 slept for 2 ms at a time. These are its stalls in a minute, over the next 5 s, by the machine's lost time in the last 3 s:

| lost, % | 0 to 5 | to 10 | to 15 | to 20 | to 25 | more |
|---|---|---|---|---|---|---|
| over 5 ms, on an idle machine | 3 | 7 | 25 | 41 | 75 | 215 |
| on one that computes | 2 | 7 | 14 | 38 | 86 | 194 |
| over 9 ms, idle | 0.6 | 0.8 | 4 | 6 | 17 | 54 |
| computing | 0.4 | 1.4 | 3 | 11 | 26 | 67 |

So the last seconds tell, and whether the machine computes does not. A script replayed those 260 s under each rule, from 160 drawn seatings. It knows nothing of what a seat or a move costs.

| a follower's seat moves | the leader's stalls over 9 ms, a minute | the followers' over 5 ms | moves a minute |
|---|---|---|---|
| never, and nor does the lead | 4.2 | 40 | 0 |
| never | 0.92 | 56 | 0 |
| by the mean over 30 s, with a rest of 30 s | 0.90 | 46 | 0.3 |
| by the mean over 3 s, with a rest of 30 s | 0.50 | 34 | 1.7 |
| of 15 s | 0.52 | 24 | 2.4 |
| **of 4 s** | 0.48 | 16 | 4.0 |
| and to the machine that loses least, idle or not | 0.52 | 13 | 3.3 |
| and from 10% on, to the one with the best past too | 0.38 | 8 | 5.1 |

The last two gain less and never ran, so they are not built. With the chosen rule, 0.05 and 0.07% of the seals were over 20 ms old at their module, against 0.36 and 0.28%.

In those runs the rest began at 4 s and doubled, but a newcomer that took the lead began again from none. It now follows the log's length, which every member knows, since a newcomer copies the whole log.
That is 4 s for the first minute and about 17 s after five. This form ran on separate machines only [later](where-time-goes.md#with-quicker-seats-b94578e2), with no run of the old rule beside it.

### Wrong guesses

- **Ticks without a sample.** Their seal is proposed at 9 ms and not at about 3, so they have half the slack. In the calm run they were 0.7% of the seals, and 30 of the 37 that took over 14 ms to commit. But only one tick was late there.
  In the two rough runs of the old build they were 44 of the 138 that took over 20 ms, and the stall that refuses a sample also delays its seal. Followers could end the grace early by saying that they have nothing, for up to 3 ms. That is a change of protocol, and was not built.
- **Hearings.** Set 13 had three in all.
- **Members that compute.** See the table.

## The first ticks

The trace had a tick 7 that computed for 6.8 ms, and a tick 0 as slow. The same processes' next run had neither. A profile of page faults showed compute threads touching fresh huge pages in the first tick and at the first spikes.
Memory was already touched ahead for that reason, but only for modules of over 250,000 neurons. Now that is 50,000, and only in a paced run. It takes up to 16 MB a node.

## What stands in the way

The goal of 0.1% is still **missed**, and these runs do not show that the share of late ticks fell as a whole. The ticks that the log did not hold up varied from 40 to 623 a run, and were more with the changes than without.
Three spells have most of those in the two new runs. In each, both machines of a module lost 12 to 34% of their time, and neither was a member or had just been given a copy.
In two of them the same machine was left group by group over 4 s, since no one machine could take all, while 11 or 12 idle ones counted as good. The controller's thresholds and the share of spares were not varied.
