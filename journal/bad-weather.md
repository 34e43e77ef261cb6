# Leaving machines that turn bad

## The problem

In five minutes of the full `lab` on 36 shared machines, 0.3.0 had 11% of its ticks late. Four fifths of them were in six spells, in each of which a module's two machines had much of their time stolen while five to eleven good ones stood idle.
Its rules could not help. The verdict "too slow" took 2.25 s, fell on one node in twenty at a time, and gave the modules back after 10 s. Moves for load and distance waited for 8 s, and then for a minute. All changed a module's keeper, and so dragged its past along.
With [guests](../docs/internals/moves.md) a move costs only the state. This entry is about when to make one.

## What to measure

| | |
|---|---|
| a copy's lag behind its twin | is the harm itself, and so comes too late. It also blames a machine that only waits. Kept as one term, with a contrast in service time |
| the kernel's stolen time | blind to another program on the same cores. The same machine shows two to three times as much once it computes, so an idle one looks better than it is |
| wall against processor time | sees both, but only on a busy machine |
| spinning on spares | had been tried: half as much again was stolen |
| **timed wakes of idle threads** | the share of moments at which a core is taken is the share of time that a busy thread would lose. 250 wakes a second for a node |

The gauge takes the greatest of those that apply. On real machines with about 30% stolen, busy ones showed 45 to 67% of lost time and idle ones 46 to 65%, so the two can be compared. Good, full machines showed 5 to 20%, much of it to their own network's threads.
That is why a spare is expected to lose what the better busy machines do, on top of its own figure.

Speed is measured only against the twin, and only while neither loses time. My first version took the lost time out of the cost instead. The cost rises at once and the lost time is reported up to 0.2 s later, so a machine that had turned bad passed for slow, and that is remembered for minutes.

## The policy

One figure, the strain, adds up stalls, load and trailing, and all of a machine's copies move when that falls by 0.25. [The controller](../docs/internals/controller.md#machines-that-turn-bad) has the rules. The weights are reasoned, not fitted:
at a strain of 1, which is a third stolen from a machine as full as 0.3.0 planned them, copies had trailed in most ticks.

In `myelin_sim --mode weather`, which draws its own weather. Each figure is of 30,000 ticks at 65% load:

| | late ticks; longest spell | copies moved |
|---|---|---|
| both twins lose half their time, and the controller sees only costs | 3,823; 944 | 6, one by one |
| the same, with lost time | 95; 92 | 6 |
| the same at 45% load | 1; 1 | 6 |
| three seeds of unsettled weather | none | 13 a seed |
| all machines lose a quarter | 290; 119. At 45% load none | none |
| calm | none | none |

The first row had narrower wires and an earlier mechanism, so it shows only a direction. The simulation is kinder than real machines: one thread to a node, and no queue in the network.

## On real processes

Fifteen nodes on one machine of 32 cores, whose cores a real-time thread takes as the hosts had. One run of 45 s for each seed, without its replay, and of an earlier version. That machine was itself kept waiting by its host, by very different amounts, so these show little:

| seed | 0.3.0: late, %; longest spell | its cores waited, s | with moves | its cores waited, s |
|---|---|---|---|---|
| 1 | 15; 2,729 | 73 | 91; 40,847 | 272 |
| 2 | 100; 44,983 | 364 | 0.38; 97 | 11 |
| 3 | 30; 6,354 | 122 | 2.9; 447 | 58 |

Eight small copies took about 0.4 s to move.

The full `lab` on 36 machines, in this order. One build varies more than these differ:

| | s | late, %; worst, ms |
|---|---|---|
| with moves, on nodes that had no past | 40 | 4.4; 35 |
| 0.3.0 | 60 | none |
| with moves | 60 | 0.04; 3 |
| `--stay` | 60 | 0.76; 13 |
| `--full` | 60 | 2.1; 65 |
| with moves; and 0.3.0 just before | 20 | 1.2; 35. None |
| **with moves** | 300 | **0.32; 38** |
| **0.3.0** | 300 | **6.2; 391** |

Their logs led to a more cautious version, on the branch `weather-cautious`. It is **not** in the product: it leaves two bad twins later, and the simulation's spell grew from 92 to 596 ticks, where 300 are allowed. It has three changes, and [the second policy](#the-second-policy) has other cures for the last two:

- **A move took 1.5 to 3 s,** not the 0.4 s of small states, and a third were called off. So moving early, at 10% more lost time, did not pay: the copies were mostly still on time. There a machine is left only once they fall behind, or if it is very bad.
- **An idle machine can hide its host's state.** Spares that were expected to lose 15% lost 30 to 50% at work, showed little again when idle, and were tried again within seconds. There the difference is remembered. The loss itself is not, since a spell that an idle machine does show ends when the probe says so.
- **A move that was called off left the copies that had arrived,** and so cut their loops. There they go back.

## What failed, and wrong guesses

- **Single copies went first.** The rule for a full node fired before the one for a bad machine, and scattered loops for good. It now waits for 2 s.
- **A bad machine with room is no refuge.** In a run on 36 machines that were all too slow for it, about 55 moves in a minute mostly went to machines that lost 40 to 63%, because their load was low, and then left again. Such a goal is now ruled out unless it loses far less than the source.
- **Stalls counted twice,** as lost time and as a long round trip, and an idle machine has no round trip. A machine that lost 24% was left for one that lost 21%. The two are now one term.
- **Load is lower than the planner's.** The least of 8 s of the quicker twin's engine time gave 40% for nodes that the plan calls two thirds full. So load counts from 35%, not 50%.
- A gain of 0.2 moved copies for one stall of 100 ms.
- Calling a move off after 3 s wasted those onto nearly full good machines, which draw level slowly.

## Headroom

The planner took ever fewer machines while they stayed under three quarters. With half the neurons it had halved the machines, for 0.1, 1.3 and 0.07% late against 0.12, 0.04, 0 and 3.1 when kept on 24: no difference that such runs can show.
The simulation's rows above do show one, and a machine that loses a third keeps up at half a load but not at three quarters. But spreading `lab` over 28 machines had cut loops and was slower, and the controller needs spares.
So nodes are filled to a half, and further only to leave a third of the machines idle. Neither share has been varied on real machines, but for the one run of `--full` above. `--full` is the old plan.

## What went, and what stayed

The moves for load and distance, and the heirs of slow nodes, are gone. The last commit with them is 12b0619e, release 0.3.0. No option went.

The verdict for computing late stays for pinned modules, `--stay`, modules that learn, and local nodes. The last commit with the next three is 55f4a297.

| | what was known | |
|---|---|---|
| [automatic copies](automatic-copies.md) | 4.49 s a second against 2.70 for two copies, on separate machines | deleted, with `--copies auto` |
| the watch over followers' votes | no gain was ever measured. At full size it gave two seats to machines that computed | replaced by [lost time](#the-second-policy), which is blind to a follower's slow disk. No commit waits for one follower |
| the pacer's [rounds](timetables.md) | no gain on separate machines, since they needed ticks under 0.1 ms | deleted. That costs tiny models on one machine the 15% of their cores that rounds had saved; it was not measured again |
| burst helpers | "no gain at full size", from single runs | **kept** |

`after_a_burst.py` with 16,000 neurons on a quiet Zen 3, three times in turn with one build, whose helpers could be switched off (branch `weather-no-helpers`). Its replays were left out. The worst lateness in ms:

| | with helpers | without |
|---|---|---|
| sound machines | 510, 509, 533 | 536, 536, 709 |
| one is slow | 608, 606, 562 | 1,250, 1,216, 712 |
| another is lost too | 756, 779, 656 | 1,125, 1,024, 831 |

Moves cannot take their place, since nothing moves in a burst. At full size, `burst` with and without `--stay` would tell.

## Two gaps that the gate's seeds showed

- **Nowhere to go.** In seed 99000 one of three nodes became ten times slower. Its copies' twins were on both others, so no machine could take them all, and copies that can move cheaply were exempt from the verdict. Nothing moved.
  They are now charged at half the rate, so the verdict falls after 4.5 s if no move has come. `--mode series --seed 1` had the same stall.
- **A faster spare.** After a burst on sound machines, seed 0 of `--mode burst` moved three copies from a machine that needed 61% of its threads to one that would need 44%. A machine with room and without stalls now stays while its twins keep time.
  Without that last condition, a late run kept a node that left its twin the only sender. Going by the machine's own copies did not hold either, since they were still catching up from the burst.

## The second policy

### What the full run's log showed

Of 2,328 late ticks in five minutes, 1,451 hung on the links between `thalamus0` and `visual12`, a loop of 6 ms that the plan had put on one machine. At tick 42,656 a move was called off with three of its four copies already there, and that side's loop stayed cut for the remaining four minutes.
Other groups were split likewise, so their pieces took up spares. In one spell a bad machine was not left, because its copies had moved twice in the last minute.

Five of the six longest spells were on members of the input log, and I first took that for the cause. But `report` counts lost time against the time awake, so a member's own threads make it look bad. The member that was "bad" for 77% of the run had nearly as few late ticks as the best machines.

### A model to choose by

Late spells are too rare for a run of five minutes to rank two rules. So a throw-away script replayed the stolen time of 36 real machines under the controller's rules: 12 pairs and 9 spares, with 24 shuffles. An idle machine's figures were tripled for when it works, and it showed 15 to 100% of that while idle.
The score is the share of time in which both twins are bad, where a machine counts as bad in part from 12% and wholly from 27%. It knows nothing of loops or of what a move costs. Each score is good to about 7% of itself.

| | score, % | moves |
|---|---|---|
| the first policy, with moves of 0.5 s | 2.84 | 140 |
| **a lower threshold beside a twin that loses time,** with no penalty for earlier moves | **1.82** | 160 |
| the same, with a penalty of 1.2 times for each | 2.20 | 156 |
| the first, remembering for 90 s what any machine lost beyond its idle figure, as the cautious version does | 5.02 | 77 |
| the first, choosing by two minutes' mean loss at work | 3.58 | 119 |
| the lower threshold, remembering for 30 s only after a stay of under 4 s | 1.92 | 140 |
| the same for stays of under 8 s | 2.29 | 135 |
| that with `anchors`, at two thresholds | 1.86, 1.68 | 177, 204 |
| that without `anchors`, and **with three more spares** | **0.92** | 140 |
| and with both | 0.87 | 199 |

In a variant whose idle machines showed more, moves of 1.5 s scored 3.38 against 2.39, and doubling the threshold beside a sound twin saved a quarter of the moves for 1.77 against 1.70. That is the lever `trust_twins`.

- **A long memory loses.** I had expected it to gain most. But a fit of the same data gives the last second a weight of 0.9 for the next five, and all older figures next to none. Spares are scarce, and distrusting one costs more than trying it.
  So only a machine that was bad from its copies' arrival on is distrusted. Going by the length of the stay, as in the model, let copies go round 42 times in two minutes among machines that all turn bad under work.
- **Spares count for most.** A good machine keeps up with one more module, and there were about twelve such. So groups go to those when no spare will do, and come together again later.
- **Anchors** gain where spares are short, and cost moves. A later set of machines had 8 whose round trips were 7 ms for minutes, and no good spare. So delay counts in the record, and the swap is the rule once both records are bad. Acting sooner stays a lever.
- **A move that is called off** does not send its copies back, as the cautious version did, since that is to a bad machine. All go to the best machine for all.

On a Zen 3 at 7fa30ad7, before the swap, `bad_weather.py` had 0.06 and 0.09% of ticks late with seeds 1 and 2, in spells of at most 10 and 42 ticks. Both records equalled their replays.
0.3.0 was not run in turn, and had had 0.6 to 8.2% with those seeds on another machine. No part of this policy has been measured by itself on real processes.

### Samples

Of 1,255 refused samples, 109 had reached a follower in time, and 526 of 1,037 in another run. Those are the leader's, so it now hands over within a second of losing 15% of its time, and not only after eight are lost.
The others reached none of three machines in time, and at the median had left their sender 0.9 ms late, though it sends at the tick's beginning. That points to the sender's machine, which had 8% stolen. None of this has run on separate machines.

### A module of 32 cells was cut in two

An unpaced run weighed parts only by their share of its time, which has no floor. Once a busy machine's trial put the module at 0.02 ms a tick, two parts were "a tenth faster". No tick under 0.1 ms, the cost of one waking, is cut now.

## The third policy: move less, and mind the cut loops

### What real runs showed

| the full `lab` on 36 machines, one run each | late, % | |
|---|---|---|
| Zen 4, calm | 1.0 | 70% of them on one cut loop. Its copies wandered among middling spares, while slack modules were given the room on the best machines |
| Zen 5, the second policy | 0.14; **20.5** | the second had 90 moves in 50 s |
| Zen 5, `--stay` | 0.056 | |

Lost time depends on the load. A machine that showed 1 to 6% at a third of a load showed 17 to 25% at two thirds. The controller left machines that lost 18% while their copies were on time, and packed the groups onto the best busy ones. Those then turned bad, with six or seven modules to move.
The model by which the second policy was chosen knew neither this nor what a move costs.

### The changes

| | |
|---|---|
| a floor | a machine is left only above a strain of 0.65, or 0.45 beside a shaky twin |
| a goal's loss is that at its new load | so a middling spare beats packing a good machine |
| sensitivity | stalls count by what the copies' tightest cut loop has to spare at the measured round trip |
| joining and seating | a cut short loop is made whole whoever cut it, or gets a good machine that slack copies vacate |

In `myelin_sim --mode weather`, late ticks of 30,000. Seeds from 2,000 on have a plan with two cut loops and uneven, changing round trips. The other ten up to 2,015 had at most 30 with either of the first two:

| seed | the second policy | with the last two changes | with all four, counted from 2 s later |
|---|---|---|---|
| 2003, much of it from the start | 1,809 | 1,328 | 0 |
| 2004 | 6,502 | 170 | 1,016, counted from the start |
| 2006 | 10,465 | 0 | 0 |
| 2010 | 2,034 | **3,809** | 532 |
| 2014 | 7,923 | 204 | 1,326 |
| 2015 | 4,164 | 0 | 0 |

The rules were written after reading the logs of the first three. In seed 2010, four of 19 machines lose a third to a half of their time at once, beside others with long round trips. The gate runs seed 2006, and not every seed meets its marks.

Seeds from 3,000 on have hosts that take more from a busier guest. Without the first two changes, four seeds moved 12, 112, 69 and 36 copies, and with them 3, 27, 33 and 18.
A fault in that weather's first gust made about 350 ticks late in each. Beyond those the former had 0, 141, 71 and 8, and the latter none. So the simulation shows the churn, but not the collapse.

On the 36 Zen 5 machines, in rougher weather than above, whole runs of 70 s in this order. The program was from just before spares were charged for their load, and slack copies' delay then counted half:

| | late, % | worst, ms | moves |
|---|---|---|---|
| the third policy | 0.77 | 53 | 75 |
| `--stay` | 6.5 | 60 | |
| the third policy | 0.64 | 23 | 100 |
| with a floor of 0.9 | 1.9 | 30 | 32 |
| `--stay` | 18.0 | 798 | |
| with a floor of 0.9 | 1.3 | 103 | 28 |

The second policy did not run in turn with these.

### A machine that was too slow to be seen

In `--mode series --seed 1`, a node became ten times slower and got no move. It was no matter of guests. All its copies gave way to their twins at once, and the gauge left such copies out, so the machine kept its old figures.
Their cost now counts if it is over three times a punctual twin's. Counting it always had two copies computing again after 0.6 s, and not 4.7, but made sound machines seem slow after a burst.
With the rule as it is, that seed has other faults. Its slowest of four slowed nodes took 3.35 s, and why is not known.

### Levers

`ignore_twins`, `trust_twins`, `no_groups`, `anchors` and `seats_stay` are gone. The last commit with them is 1345b38b. None was ever shown to gain or lose: `no_groups` and `seats_stay` ran for 192 s in which no tick was late, and the others never ran on separate machines.
The floor does the work of the first two, and the seating of cut loops that of `anchors`. `stay_put` showed nothing in a run as calm, and stays as the one way to switch moves within a run.

## Next

1. The floor and the slope are read off two runs' logs. Try a lower floor and other slopes at full size, and run five seeds of `bad_weather.py`.
2. The plan's share of spares has never been varied on real machines.
3. A machine that is too slow to compute could have a seat, which would free three spares.
4. Which machines turn bad together is known only within a run.
5. With an earlier form of the weather, seed 2004 ended with a module log that a node had kept for 16,544 ticks. That looks like [the one that a guest kept](head-starts.md#what-is-open), and was not followed up.
6. An unpaced run's record [still trails](bugs/21.1-unpaced-record-trails.md).

## Five seeds against 0.3.0

`bad_weather.py` with its defaults, in turn, on a virtual Zen 3 of 32 cores. Every record equalled its replay. That machine's own host added weather of its own, which is the time that its cores waited:

| seed | 0.3.0: late, %; longest spell | waited, s | 20fd982a | waited, s |
|---|---|---|---|---|
| 1 | 55.8; 30,074 | 524 | 0.14; 14 | 160 |
| 2 | 1.13; 111 | 139 | 0.43; 334 | 26 |
| 3 | 0.13; 21 | 2 | 0.10; 15 | 1 |
| 4 | 6.83; 2,369 | 1 | 0.08; 11 | 1 |
| 5 | 4.15; 3,141 | 35 | 32.4; 18,972 | 207 |

The goal of a tenth, with no spell over 300, is **missed**: the means are 13.6 and 6.6%. Only seeds 3 and 4 had a quiet host in both runs. Seed 5 was not repeated or traced, so the host may not be all of its cause.

The same again with b94578e2, whose seats move sooner, on a host that was worse still. Every record equalled its replay. The waits are core-seconds over the run and its replay.

| seed | 0.3.0: late, %; longest spell | waited, s | b94578e2 | waited, s |
|---|---|---|---|---|
| 1 | 1.61; 197 | 2 | 0.06; 39 | 12 |
| 2 | 17.4; 17,190 | 923 | 7.62; 6,710 | 71 |
| 3 | 0.12; 20 | 5 | 43.7; 43,588 | 1,861 |
| 4 | 100; 99,968 | 1,407 | 40.1; 28,130 | 648 |
| 5 | 42.5; 41,530 | 282 | 0.09; 15 | 0 |

The means are 32 and 18%, so the goal is **missed** again, and only seed 1 had a quiet host in both runs. Seed 5 had 0.09% on a quiet host, so its weather alone did not cause the 32% above.
Of both tables, the five runs of 0.4.0 that waited under 30 s had 0.06 to 0.43% late, and the four such of 0.3.0 had 0.12 to 6.8%. No run was traced.
On the quiet host, 0.4.0 used 9.4 and 9.6 cores against 8.2 and 8.4, and its ticks were readable at p99.9 after 114 and 128 ms against 75 and 91.
