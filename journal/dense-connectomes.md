# Dense connectomes

## The problem

With 400 regions, 36% of pairs linked and 260 nodes, a node handled 126 messages a tick, and `check` predicted three times real time. With 120 regions, all to all on 78 nodes, it handled 50. The goal was half of each.

## The floor

Delays are even from 2 to 20 ms, so each reach from 3 to 21 has a nineteenth of the links. A pair of nodes has 3.4 links at 400 regions and 9.5 at 120. A pair that speaks every third tick costs a node 4/3 messages: two copies, in and out.
These are calculated for a random placement:

| links that stay direct | peers on a side, at 400; at 120 | messages, from both copies | from one |
|---|---|---|---|
| all, as before | 125; 38 | 135; 54 | |
| reach 3 | 21; 15 | 28; 20 | 14; 10 |
| reach 3 and 4 | 39; 25 | 52; 33 | 26; 17 |
| reach 3 to 5 | 54; 31 | 72; 41 | 36; 20 |

Reaches of 4 and 5 can take two hops only if the relay sends at once, which leaves 0.4 and 0.9 ms for a step at 1 ms a hop. A real region does not fit that. So **41 and 72 are the floor while every link is heard twice**, less what placement finds, and both goals need more than relays.

## Options

| | why, or why not |
|---|---|
| a grid of rows and columns | 21 more peers at 400, which is 28 messages, and relays on which nothing else depends |
| **two of the lines that short links make anyway** | no message at all. A module has 23 short links, and 42% of nodes have a line to the target's, so there are about 10 relays to choose from |
| relays chosen as nodes | each receiver needs every node's lines, and a copy that moves needs new relays for all its links |
| **relays chosen as a module** | its copies are on two machines, follow it when it moves, and are needed anyway |
| the receiver's twin as the second way | hides a lost packet, but a fault on each side still needs a subscription, and all frames double on one pair. Not built |
| the other side every 16 ticks | a fifth more messages, which misses the goal at 120. Not built |
| **the other side on a doubt** | as below |

[An earlier policy](messages-and-hedging.md) of that kind failed because a late run asked everybody. Here the times grow with the run's measured pace, and the worst case is both sides with relays, which is still below the old count.
`lab` and `tight` get neither, since [sides lost there](timetables.md#on-separate-machines).

## What each gained

In the simulation, with 60 modules on 60 nodes: 35.7 messages a tick direct, 20.1 with relays, and 10.1 with sides too. Relays alone passed every fault at the first try: no tick was late for a pause, a loss, slow machines, lost packets or moves.

Sides took four tries. These are late ticks, with faults on both sides:

| a node is doubted | four slow | two lost | a tenth paused |
|---|---|---|---|
| when a module has waited for 4.5 ms, or one in 16 ms while it is behind | 68 | | |
| by late frames, and freely once the other side proves to be ahead | 48 | | |
| and for longer, the longer it has trailed | 20 | 9 | 29 |
| sooner, by its last frame, once a module waits | 1 | 8 | 24 |
| **by a short link's silence, whether or not a module waits** | 0 | 0 | 0 |

A machine that is just too slow catches up whenever it is spared, so a fixed probation trusted it again every 64 ticks. I then shortened the wait twice for nothing. A trace showed the first doubt after 8 ms:
a link of reach 4 lets its module compute one more tick, which restarts the runner's watch.

## The model on a node

A projection takes about 750 bytes, a link 100 in each of three lists, and its track and inlet 160. A true slice would need a node to fetch more before it can take a module over, and the projections' indices key their random numbers.
So every node gets all of them, as a table of distinct values and codes of 0 to 2 bytes, and makes a projection when it is first asked for. Tracks and inlets are made likewise, and tracts are the links unless there are parts.

## Results

On real processes, with 120 regions on 78 nodes of a busy machine and a clock 32 times slower, in one run each: **18.0 messages** a tick from 50, at most 21.1 on a node, and no late tick.
With `--link-delay 1` it was 24.7, at most 30.3, and 217 of 640 ticks were late. A second such run, of a later build with the table and on a quieter machine, had 17.9 and no late tick. The first is not traced: it may be the machine's load, or doubts that feed on each other. The simulation is on time with that delay.
400 and 1,000 regions have **not been run**, so their messages, start and memory are unknown. Before the table and the quicker wiring, `check` of 1,000 took 81 s on that machine, and 20 s with its trial remembered.

## What next

1. Run a dense brain on separate machines, with `--arms sides` and `--arms relays`. With one supplier, a hop waits for the slowest of 50 packets, and no simulated network has the real ones' tail. The thresholds of 12 and 14 messages are guesses from `lab` and `tight`.
2. Where delays grow with distance, two short links do not reach far. Lines of a longer period, with a third hop, would.
3. The trial of 360,000 links takes most of a first start. It simulates the whole wiring, where a sample would do.

## At 400 and 1,000 regions

One run each of `dense_links.py`:

| | |
|---|---|
| `120 119 --link-delay 1` | 17.6 messages, at most 22.1, and no late tick |
| `400 144 --link-delay 1 --slower 24`, on 32 idle cores | 51.0 messages, at most 75.3. 338 of 480 ticks were late, with 20 cores busy on average. So being on time is not shown |
| `1000 360 --nodes 64 --slower 1`, likewise | the first tick after 20.4 s, with 31 copies on each node and two nodes to a core |
| a node of five that seemed to have no module of those 1,000 | grew by 112 MB |

`check` of the 1,000 took 22.3 s: 9 for the miniature, 5.5 for timing every module and 5.5 for the plan. A miniature now has a sample of 65,536 projections, drawn by their strength, which took it to 2.5 s.
Projections count in the work of building, so only four of a kind are timed, in 1 s. That makes 12.3 s, and the predicted cores went from 1,006 to 1,026. Both goals for 1,000 regions are still missed.

With real regions, random delays from 2 ms make cycles of short links that no placement keeps whole. For 400 regions on 200 machines and a round trip of 3.5 ms, `check` predicts real time only from a least delay of 8 to 10 ms.
