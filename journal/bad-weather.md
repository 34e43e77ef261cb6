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

Their logs led to a more cautious version, on the branch `weather-cautious`. It is **not** in the product: it leaves two bad twins later, and the simulation's spell grew from 92 to 596 ticks, where 300 are allowed. It has three changes, of which the last two may be worth having alone:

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

The verdict for computing late stays for pinned modules, `--stay`, modules that learn, and local nodes. Burst helpers, automatic copies, rounds and the watch over seats stay too: none does this controller's job, and I measured none against it.

## Next

1. Try the cautious version's three changes one by one, with `--arms`, and then the share of spares. Moves of 1.5 to 3 s also come close to the time after which they are called off.
2. The input log's members and the relays take no notice of lost time, except that the plan goes by earlier runs and moves avoid members.
3. When no one machine can take all of a bad one's copies, they leave only for load. Groups that keep short loops whole could go to several.
4. A machine's past ends with its node's process, and which machines turn bad together is known only within a run.
5. Measure the helpers against plain leads, and delete them if they lose.

## Two gaps that the gate's seeds showed

- **Nowhere to go.** In seed 99000 one of three nodes became ten times slower. Its copies' twins were on both others, so no machine could take them all, and copies that can move cheaply were exempt from the verdict. Nothing moved.
  They are now charged at half the rate, so the verdict falls after 4.5 s if no move has come. `--mode series --seed 1` had the same stall.
- **A faster spare.** After a burst on sound machines, seed 0 of `--mode burst` moved three copies from a machine that needed 61% of its threads to one that would need 44%. A machine with room and without stalls now stays while its twins keep time.
  Without that last condition, a late run kept a node that left its twin the only sender. Going by the machine's own copies did not hold either, since they were still catching up from the burst.
