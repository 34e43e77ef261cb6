# Placement: which machines hold which modules

## The problem

The prototypes showed that messages, not bytes, decide whether ticks are late: about 5.5 messages a tick from each machine kept
real time, and 15.5 never did. A node sends a peer one message every `k` ticks, where `k` is the least batch among their links, so
the count depends on which modules share a node. Work must still be even, and a module's two holders must fail apart.

Every figure here is *counted from a plan* by `node_loads`, not measured on a cluster. Models are those of
`benchmarks/make_model.py`, seed 1, with two computing copies. All but the last row were taken with the first guesses at the cost of work (0.64 cores for
a 200,000-neuron region), on a shared 32-core AMD EPYC, one run each. Plans repeat exactly; times do not.

## Options

Messages a tick from a node, as mean / worst node. `lab` on 5 has 2,000 neurons a module; the last two columns have 20,000.

| option | `lab`, 5 nodes | `lab`, 20 | `lab`, 40 | `tight`, 40 | 400 modules, 200 | 4,000 modules, 1,000 |
|---|---|---|---|---|---|---|
| heaviest module to the emptiest pair | 3.60 / 4.00 | 6.61 / 7.25 | 6.99 / 9.00 | 16.25 / 18 | 15.94 / 19.62 | |
| fill pairs in order of linkage | 3.60 / 4.00 | 5.78 / 7.00 | 6.51 / 9.75 | 15.50 / 18 | 6.71 / 8.75 | 6.79 / 10.50 |
| the first, then search | 1.90 / 3.00 | 4.56 / 6.25 | 5.72 / 8.25 | 13.75 / 16 | 5.87 / 8.75 | 8.84 / 16.12 |
| the second, then search | 1.70 / 3.00 | 4.61 / 5.50 | 5.77 / 8.00 | 13.95 / 17 | 5.70 / 7.62 | 5.92 / 9.25 |
| the same, taking only improvements | 2.35 / 3.50 | 4.65 / 5.75 | 5.84 / 8.62 | 14.05 / 16 | 5.72 / 7.50 | |
| the same, searching 20 times longer | 1.60 / 2.50 | 4.55 / 5.50 | 5.69 / 7.50 | 13.85 / 17 | 5.58 / 7.62 | |
| search with each copy free to move (29e55f2) | 1.70 / 3.00 | 4.70 / 6.00 | 5.86 / 7.88 | | 5.83 / 8.38 | |
| the cheaper start, search, mirror, fewer nodes | 1.70 / 3.00 | 4.61 / 5.50 | 5.77 / 8.00 | 6.75 / 7 | 5.70 / 7.62 | |
| **chosen**: the same, with later work estimates and a tighter balance | 2.60 / 3.50 | 4.61 / 5.50 | 5.77 / 8.00 | 6.88 / 7 | 5.71 / 7.75 | 5.91 / 8.88 |

Planning takes about 0.1 s for 40 modules and 0.3 to 0.6 s for 400. The longer search took 1 to 2 s and 6.3 s for about 2% on the large
clusters, which the 5 s allowed before the first tick cannot pay for.

## Why these

**Two starts.** Balancing by work alone spreads ten brains over all 200 nodes and gives 16 messages, against 4.6 for one brain on 20.
Ordering modules by how tightly each is linked to those just placed finds the brains without being told. It balances badly where
modules differ in size, so both starts are priced and the cheaper is searched.

**A mirror.** The first search moved single copies. It was slower (0.84 s for 400 modules) and no better, and it left pairs
that held different modules. Nothing in its cost stopped a node from holding first copies of some modules and second copies of others,
and such a node holds up both copies of the brain when it pauses. Now, when the nodes pair up, one side is placed and copied. With 3, 5,
7 or 9 nodes an idle one costs too much, so three of them form a ring and copies move freely.

**Fewer, fuller nodes.** No search helps `tight` on 40 nodes: two modules have 30 links to 19 peers, all due every tick. On 16 nodes of
8 threads it needs 6.75 messages at about 40% load. This costs headroom for bursts, so it happens only above 8 messages, and only up to
half load. `lab` and `burst` stay on all 40. Both thresholds came from the prototypes. On a cluster they became 5 messages and a quarter load:
see [messages-and-hedging.md](messages-and-hedging.md).

**The price of uneven work.** On 5 nodes the search trades balance for messages, and its result varies with the seed. Over six seeds of `lab`:

| tolerated, and the price beyond it | messages, mean | busiest node over the mean | |
|---|---|---|---|
| 8%, 300 | 1.94 | 6.9% | left a node 13% under its share in a test |
| 4%, 300 | 2.35 | 2.7% | the search gets stuck |
| 4%, 100 | 1.96 | 4.1% | put a small node 13% over its share among unequal ones |
| **4%, 250 above and 60 below** | 2.13 | 3.9% | |

**Threshold accepting instead of annealing.** It needs no `exp`, so a plan does not depend on a machine's libm.

**Loops.** A loop keeps real time if its computing and transit fit in its reaches less its batching. That is a maximum cycle ratio, found by
repeated Bellman-Ford. Making the wall clock one more vertex turns slow chains and tight sensors into cycles too, so one routine judges all three.

## Wrong guesses

- That search alone could not find ten brains. It does, within 3%. It fails only at 4,000 modules, where its steps run out; that is what keeps the second start.
- That the linkage order had to forget old modules. Without fading, the searched result is 5.75 / 8.75 instead of 5.70 / 7.62: it helps only the worst node.
- That work is neurons plus synaptic events. A projection with 50 synapses a source and delays of 1 to 255 took 21 ms a tick in the first engine, against
  0.24 estimated, because every delay and strip of targets is looked up even when empty. Those look-ups are now a term of their own, in time and in memory.

## Second round: loops between machines

On 40 machines the full `lab` ran late with its cores idle: a loop keeps time only if its reaches exceed its hops' costs, and the search
priced each cut link alone. The figures below are *computed from plans*, as means over seeds 1 to 10 (1 to 6 for the polish), for a hop of
1.1 ms in transit, 0.25 ms of waking, 0.05 ms for each queued message, and the step. "Loop" is the greatest cycle ratio. "Replay" is the ms a tick
takes in a throwaway max-plus simulation with true batches and exponential jitter of 0.4 ms on each hop, which the search does not see.

| option | full `lab`, 40 × 7 threads: loop / replay | 20,000 neurons, 20 × 3 | planning, `lab` / ten brains |
|---|---|---|---|
| cut links priced alone | 0.807 / 0.997 | 0.676 / 0.845 | 0.2 / 0.8 s |
| a pool of tight loops, each priced exactly (69f41cf) | 4% worse / 1% better | 2% worse / 7% better | 2.5 / 7.6 s |
| links priced by the gradient of the pace, 30% renewed each time | 0.843 / 0.998 | 0.693 / 0.813 | 0.3 s |
| the same, 3% renewed | 0.832 / 0.980 | 0.652 / 0.771 | 0.3 s |
| then 15,000 steps judged by the pace itself, three modules a node allowed | 0.777 / 0.954 | 0.610 / 0.753 | 1.2 s |
| **chosen** (550eb43): 2% renewed, 8,000 such steps, full nodes dear | 0.798 / 0.973 | 0.620 / 0.760 | 0.3 / 0.4 s |

The pool was run with slower threads assumed, so it is given against the first row under the same assumption. Times are wall times on a crowded
machine, except the last row's, which are CPU times. Ten brains went from 0.726 / 0.899 to 0.708 / 0.814, with 7 of 140 loops of 2 ms cut instead of 64.
A node there has up to 22 peers against 9 in one brain: its long links alone add 8 to 10, each with a twelfth of a message. Its traffic is 13.3 against 10.6.

**The pace.** The greatest cycle ratio is nearly flat: with 60 links of reach 3 or 4 some loop is always cut throughout, so a search sees no slope.
The pace gives each edge the weight exp((cost − pace × reach) / jitter), and is the value at which long walks neither grow nor fade.
It counts the loops that are nearly critical, tends to the cycle ratio as the jitter goes to 0, and its Perron vectors give every link's price at once.
Walks of ten hops are used, since converged vectors would see only the worst of ten brains.

**Why the gradient is not enough.** A loop that has been put on one node has almost no gradient, so the next step cuts it again. Slow averaging helps, and
exact steps help more, but each costs a pass over all links, so large models get none.

**What placement cannot do.** The 2 ms loops of `lab` are stars of 3 or 4 modules, and at full size a star overfills a machine. So the gain there is 2.5%, where
0.1 ms off each hop is 3%. Three modules on some machines gave 2% more, and would slow a burst by 45%, so load is priced by its sixth power. What put the
cluster on time was cheaper messages, a faster engine, and asking the twin on demand. Full `tight` ran at 1.30 s a second evenly on 40 machines and at 1.33 on
the 28 that the search chose: fewer machines save 45% of the messages and no time.

**Calibration.** With datagrams the cluster had a round trip of 1.5 ms, a step of 0.40 ms, and transit of 0.9, 1.4 and 2.4 ms at p50, p90 and p99, which is a tail of about 0.4 ms.
The constants were then set to those, and the queueing term was estimated. They give a pace of 0.73 for `lab`, which was on time, and 1.16 for `tight`, which ran at 1.30. That is two points, both
used in the fitting. A sweep of `--link-delay` on one machine was void: it had twice as many running threads as cores.

**Speeds.** The machines took 0.4 to 1.4 s for the same second of a region, and with three modules on a node the run was late whenever both twins were slow. Nodes now probe the engine,
and slow ones mirror fast ones. A pair is planned by its mean speed, because a slow twin that cannot keep up at all would be replaced. I have tested this on made-up speeds only. It has since given way to [a survey under load](choosing-machines.md).

Wrong guesses in this second design:

- That maximising the slack of the tightest loops would rescue the full `lab`.
- That exact prices for a pool of loops would beat a gradient. The pool misses how a node's messages slow all its hops, and added 9% more of them.
- That a price for each peer would keep brains apart at no cost. At 1 message a peer it slowed `lab` by 1% and emptied nodes, so it is 0.4.
- That plain power iteration would do. In a loop of two it swings for ever, and `check` gave 1.43 ms a tick for a loop of 1.35.

## Still open

Memory estimates are within 30% of the first engine's peak on 200,000-neuron test models, except for bare sources and the sparsest projection, where they are two to three times too high. Time was later
fitted (see peers.md); before that, on a machine with more running threads than cores, that engine took 1.5 to 2.6 ms a tick for a region, against 0.77 estimated.
