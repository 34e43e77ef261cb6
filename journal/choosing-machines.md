# Choosing machines by what they do under load

## The problem

On 40 virtual machines taken as they came, a bare ping beside a running `lab` took 1.5 to 6.8 ms from one machine to the next, and 1.65 times that at p90.
The planner took every round trip to be 1.6 ms and used every machine, so some 2 ms loop always crossed the worst. It also mirrored slow machines with
fast ones, and `check` timed an idle network from the command's machine.

## How placements were judged

`placement_bench` draws sets of 40 machines of 7 threads, with a median round trip of 3 ms and a lognormal spread of 0.45, the distant ones slower too.
The planner sees them with 15% of error. An unpaced run is then played in max-plus arithmetic, each message taking a lognormal time. *Hedged* hears both
copies of every sender for free, *own side* never turns to a twin, and *one dead* is hedged without the first holder that is missed most. A real run
should lie between the first two, or above: nothing stalls here. **Every figure is from this model**, in ms a tick, as a mean of three sets.

With estimated costs, and 1 core for a copy of a region:

| | nodes | `lab`: hedged | own side | one dead | nodes | `tight`: hedged | own side | one dead |
|---|---|---|---|---|---|---|---|---|
| speeds only | 40 | 0.79 | 1.27 | 1.17 | 25 | 1.16 | 1.89 | 1.74 |
| round trips too; fewer nodes judged by the first side | 40 | 0.64 | 0.85 | 0.93 | 25 | 0.91 | 1.21 | 1.22 |
| the same on at most 28 | 28 | 0.61 | 0.82 | 0.77 | 25 | 0.87 | 1.21 | 1.16 |
| on at most 20 | 20 | 0.65 | 0.81 | 0.76 | 20 | 0.80 | 1.17 | 0.98 |
| on at most 16 | 16 | 0.76 | 0.86 | 0.94 | 16 | 0.86 | 1.17 | 1.15 |

Most of the gain is in giving the better half of the machines one whole side. Fewer machines add little while all is well, and much once one has failed,
since its twin is then no bad machine. So the number of nodes is chosen by the pace of the **worse** side, and fewer are tried only while that is over 0.9 ms:
what is given up is room for a burst.

As chosen, with a trial's costs scaled to 40 to 48 cores a copy, and modules split:

| | speeds only: nodes, hedged / own side / one dead | surveyed |
|---|---|---|
| `lab` | 40, 0.80 / 1.32 / 1.16 | 20, 0.74 / 0.84 / 0.83 |
| `tight` | 26, 1.13 / 1.90 / 1.63 | 20, 0.84 / 1.22 / 1.06 |
| `mammal` | 27, 1.15 / 1.69 / 1.52 | 21, 0.97 / 1.17 / 1.46 |
| `cerebellar` | 40, 1.14 / 1.67 / 2.00 | 26, 1.10 / 1.36 / 1.41 |
| `sleep` | 40, 1.62 / 2.68 / 2.64 | 27, 1.30 / 1.78 / 1.77 |

The trial ran on a crowded machine, and another one moved these by up to a third. `cerebellar` is held by a module that fills a machine.

## The survey

- **The load is half of every ms on every thread.** Spinning on all cores makes any machine's network bad ([slowest ticks](slowest-ticks.md)), and an idle
  one is slower than a working one. Sleeping in each ms also gives the waking time.
- **Six peers each**, so a node's part does not grow with the cluster. A pair's round trip is taken as the mean of its ends', which a search can use, where a table of pairs would have holes.
- **Half of what the p90 adds** counts as delay. With that, the planner's pace for `lab` and `tight` on 20 nodes is within 0.02 of the model's *own side*. It is pessimistic for the uneven brains, whose
  heaviest phase it takes to last.

## Wrong guesses

- That fitting by medians alone would do. With four nodes it stuck 1 ms off; means now go first.
- That a module's step is that of its quicker copy. Once steps counted for less in a hop, the search overfilled one node to make its twins look quick.
- That the measured round trip could go straight into the choice of parts. At the median's 1.5 ms one way, `sleep` kept a module of 28 cores whole, and its heaviest
  phase took 3.8 ms where the blind plan took 2.0. Parts are now cut for the first side's round trip.

## Real machines overruled the pace

On 40 real machines `lab` took 1.23 to 1.33 s a second on 28 nodes, 1.45 to 1.7 on 20, and 1.6 on all 40. The planner took all 40 in one run of three, and
always for `tight` and `sleep`. The model above prefers 20 because nothing stalls in it and a full machine's network stays quick; and a choice between drafts
5% apart follows the survey's noise. So two rules now come before the pace:

- Bad machines, up to a quarter, are spared if the mean work fits the rest. Rounding to equal numbers of modules makes that 28 nodes for 40 regions, whether two machines are bad or twenty.
  Going by the heaviest phase was rejected, since a rare peak counts as 0.6 of all nodes, which no three quarters of them have room for.
- Nodes are filled to two thirds, not three quarters, with their messages, and with no credit for a lucky speed probe.

The 0.25 ms that makes a machine bad is a guess, not a fit. These rules were checked on made-up surveys only.

## Thousands of modules on three nodes

`check --cluster` had not ended after 60 s for 1,024 or 4,096 modules. Exchanging two nodes' contents, one step in twelve, moved every module, and only surveyed nodes
try it, so local runs hid it. Made rarer in proportion to a node's modules, it took 0.55 and 1.55 s, together with a removal of residents in constant time. That removal
was dropped: it reorders the search's draws, and one node of eight then ended with 1.41 times its share, where a test allows 1.3. So that bound is not a guarantee.
