# Messages, and when to ask the second copy

## The problem, and how it showed

The first working commit held `lab --neurons 2000` on one machine. On 8 separate 2-core machines it fell behind at once and never came
back: 1.41 s for a simulated second, with 79 messages a tick where the plan said about 25. The machines are virtual, with a user-space
tunnel for a network: a round trip of 2.2 ms at the median, and about 0.1 ms of CPU for each message.

The excess was feedback. Once late, modules no longer finished ticks together, so each sent its own message. And a module that waited 3 ms
subscribed to the sender's other copy as well, which doubled the messages and made everything later.

All figures below are single runs on shared machines, two copies, with the rover.

## Step 1: fewer messages when behind (7b4198c)

- Frames ride along with any message to their node once half due. The first design relied on batches being aligned to tick multiples,
  and had no riding along. That only works while modules move together, which is when it matters least.
- A reach of 3 is sent two ticks at a time while its sender keeps time. Light nodes also compute in pairs of ticks.
- A node that is behind rations its messages to each peer.
- Small jobs share one wake-up of the node's thread. A wake-up costs about 35 µs of CPU here, more than a 2,000-neuron tick.

| `lab --neurons 2000` | messages a tick | core-seconds a second | result |
|---|---|---|---|
| 8 machines of 2 cores, before | 79 | 6.6 | 1.41 s a second |
| after | 34 | 5.1 | 1.007 s a second, 90 ms behind, with the cores 80 to 93% busy |
| one machine, 5 nodes, before (3 runs) | 18.0 to 18.1 | 6.4 to 6.9 | 0 to 17 overruns in 60 s |
| after (3 runs) | 14.5 to 15.4 | 4.7 to 5.6 | none |

## Step 2: what limits a loop

At 20,000 neurons a module on 19 machines of 8 cores, compute is idle, yet `tight` ran at 0.83 of real time and `lab` caught up after a
burst at only 1.07. My guess was that the waits I had just added (0.5 ms to gather, 0.8 ms ration) were eating the loops' 3 ms. Wrong:
removing them made it worse. Messages are latency here, because they queue.

| variant | machines | `tight`: messages a tick | late of 3,000 | worst ms | `burst`: messages a tick | late of 8,000 | worst ms |
|---|---|---|---|---|---|---|---|
| no gathering, no ration | 19 | 384 | 2,976 | 1,119 | 175 | 3,464 | 244 |
| 0.15 and 0.4 ms | 19 | 216 | 2,958 | 757 | 94 | 1,178 | 264 |
| 0.5 and 0.8 ms (10,000 ticks each) | 19 | 175 | 9,934 | 2,086 | 91 | 3,399 | 242 |
| the same, other copy asked only after 25 to 30 ms | 19 | 137 | 2,472 | 46 | 75 | 789 | 216 |
| 0.5 and 0.8 ms | 11 | 29 | 55 | 9 | 31 | 1,337 | 349 |
| 0.15 and 0.4 ms | 11 | 47 | 263 | 19 | 46 | 1,173 | 358 |
| 0.5 and 0.8 ms | 7 | 24 | 0 | -0.4 | 25 | 2,334 | 618 |
| 0.15 and 0.4 ms | 7 | 29 | 0 | -1.4 | 36 | 1,969 | 541 |

Two things stand out. Fewer, fuller machines hold `tight`, at the price of compute for bursts. And asking the other copy does harm. A tick's
lateness is that of the *first* copy to finish, so pulling the slower side forward gains nothing, and the side that pays is the one that
was keeping time.

## Step 3: leave the faster side alone (44846b8)

| policy | messages | a dead node costs |
|---|---|---|
| always both copies | twice | nothing. Not built: the overloaded rows above are close to it |
| on demand, after 3 ms | twice whenever anything is late | up to 3 ms and a round trip, inside the lead |
| lazy: 16 ticks at a time, while late | about 12% more while late (computed) | one side runs 16 to 32 ms behind |

With mirror sides the lazy policy is enough, with a full subscription only for a node that is silent for 32 ms. Without a mirror (3 or 5
nodes, unequal nodes, pinned modules) both copies of a module can depend on one node, so the 3 ms rule stays for those. The waits became
0.3 and 0.6 ms, and placement now shrinks to fewer nodes above 5 messages a tick for a node, not 8.

| 20,000 neurons, 19 machines offered | messages a tick | late | worst ms |
|---|---|---|---|
| `lab`, 30 s | 76 | 106, all in the first second | 25 |
| `tight`, 15 s, on 12 of them | 41 | 0 | -3.5 |
| `burst`, 10 s | 85 | 849 | 211 |

## Step 4: failures on those machines

In one 75 s run of `lab`, a power loss, a partition and a node slowed tenfold each made no tick late. Pausing the input log's leader made
500 ticks late, by up to 22 ms. Three causes:

- The leader's twin was also a member. It had twice the frames to send just when every commit depended on its disk. Members now share no module.
- The spare was the third member and also the substitute, so it wrote five tails at once while commits waited for it. Members are now the
  last choice as substitutes, and a dead member is replaced before its modules are.
- When the old leader woke, its bulletins sent two nodes' reports to the old members, and saving stalled for 750 ms. Older bulletins are now ignored.

## Step 5: the full lab

8 million neurons, two copies, machines of 8 cores with 6 compute threads. Their cores are shared: the hard-wired yardstick loop, 0.9 s a
second on a free core, took 1.0 to 2.0 on them. A module's copy costs about 1.6 core-seconds a second there, against an estimate of 0.77.

| change | machines | s a simulated second | median lateness, ms | messages a tick |
|---|---|---|---|---|
| the first engine, 15 s | 19 | 2.18 | 8,552 | 194 |
| a faster engine; placement chose 28 of 39, 15 s | 28 | 1.18 | 1,363 | 218 |
| all machines, 4 threads each, 15 s | 40 | 1.07 | 436 | 302 |
| 6 threads, no lazy batches, 10 s | 40 | 1.03 | 199 | 259 |
| and long links batched to their reach less 4, 10 s | 40 | about 1.01 | 12 | 205 |
| reach less 3, and tight links always in pairs, 10 s | 40 | collapsed | 320, worst 16,384 | 187 |
| kept (64077e6): reach less 4; lazy batches from 50 ms late, while they help. A fresh seed, 30 s | 40 | 1.01 | 96 | 237 |

So the lab runs at about real time and is late throughout, with 60% of its cores idle. What limits it is the loop of 2 ms links: a hop has
3 ms, and takes about 0.6 ms to compute, 1.1 ms or more in transit, and two thread wake-ups. With so little to spare it cannot win back
what a hiccup costs. Half the neurons on the same machines were late in 0.4% of ticks, by at most 3.5 ms. I did not find why the sixth row
collapsed; my guess is that the rule for slow nodes moved modules onto nodes that were already full.

Three further runs were void: a failed build left an old binary in place, which showed because all three variants gave the same figures.
And batches that are no power of two let a job run past its block's end, which the always-on check turned into a crash of every node.

## What came of it

Much of step 5's explanation was wrong, and step 3's policy did not last: see [the slowest ticks](slowest-ticks.md), [datagrams](datagrams.md) and
[placement](placement.md). Never tried: taking the missed intake from the receiver's own twin, which is one peer, and one frame for each sender and node
instead of for each link.
