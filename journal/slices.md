# The tick path's second design: slices, both copies, few packets

## The problem

The first design ([tick path](tick-path.md)) took 1.1 to 1.5 s a second for the full `lab` on ordinary machines. A prototype of 600 lines, the *bare run*, kept time on the same
machines with the same engine. It had slices without joins, senders first, both copies always heard, batches of two thirds of the reach, pinned threads and only the best
machines, and lost real time when any one was taken away. So all were built together, and the questions were how to fit them into a node that also saves and recovers.

## Slices

| option | for | against | |
|---|---|---|---|
| slices as the engine's parts, each with its own tables and state, as in the prototype | exists | each looks every spike up (1.25 of a region for four, 1.4 for eight); checkpoints and digests would have to be joined and cut | not built |
| **stages within one engine: open, pieces, slices, close** | one look-up; the state, the checkpoint and the digest are untouched, so stored runs need no migration | opening is serial, about 6% of a region's tick | built |
| keep fork and join for modules of few bands | the issue allowed it | a second mechanism, with threads that spin for each other | not needed |

Windows that span slices, or that are most of a tick's work, are summed first in equal pieces, which any thread may take. That covers the shapes for which fork and join existed,
so `SharedWork`, `Home`, `Seats` and `prepare` all went. A first plan had several cuts for each module, chosen in each tick; it needed dependencies between unlike cuts, and two
(whole or sliced, by the measured cost) do as well.

All slices meet every 32 ticks for the digest. I planned to hash in the slices if that showed, and it has not.

## No locks

| option | |
|---|---|
| one thread owns the state machine, and compute threads post completions to it | two more wakings in a hop, 16 times a tick. Not built |
| queues of frames for each receiver and each peer | a second copy of every tick for resending. Not built |
| **each stage has one atomic tick that only rises; readiness is a comparison of those** | a stalled thread's stale view stays true, so there is no ABA and nothing to undo. Built |

Spikes lie in append-only tracks. Replaced memory is freed when the writer sees no reading under way, which needs no thread numbers or epochs. The log became one more supplier of a
module's inlets, which removed the replay job. The allocator's locks remain: a thread that is stopped inside `malloc` can hold up one that frees into its arena.

Two bugs got past the seeded simulation:

- An invariant read an atomic twice, and failed when the other thread closed a tick in between. It ended three nodes in the first run on a cluster.
- Logged blocks were dropped once their intake was in the inlets, which close while a tail is stranded. A fault test found it, and `RunnerTest` now holds it.

## On 40 ordinary machines

MTU 1,500, two copies, the rover. "Late" is the share of ticks, and the worst is in ms.

**Set 1** (ping 2.0 ms, p90 4.1; a region's tick 1.0 to 1.1 ms), seed 101, 4 s unless stated, no readers.

| | late; worst | cores | messages a tick |
|---|---|---|---|
| bare run | 0%; 0. 15.6%; 14. 7.9%; 4. 23.5%; 16 | 109 to 118 | 177 to 179 |
| c06a77d, with four readers on the rover's machine | 1.41 s a second | 148 | 335 |
| 32 machines, as the old placement chose | 1.4%; 3. 14.7%; 80. 0.12%; 1 | 121 to 122 | 248 to 250 |
| 28, for 15 s | 1.09%; 4. 0.01%; 0 | 116 to 117 | 213 to 222 |
| 24; the last two for 15 s | 0%. 0.35%; 5. 0.03%; 3 | 111 to 114 | 182 to 185 |

My first four runs had all four readers on the rover's machine, which was also a node. Each reader takes 40 MB/s, so that machine's round trip was 45 to 90 ms, a fifth or more of the samples
were late, and the nodes whose reports it relayed were called silent. From then on each reader had a machine of its own, and the rover's was no node: 35 nodes in all.

On 24 machines nearly all late ticks were the input log's, whose members sat on full machines. Members now count a machine's load.

**Set 2** (ping 1.6 to 1.8 ms, p90 2.7 to 4.0; 0.92 to 1.0 ms), 10 s, in turn, the product's own placement, four readers, each record equal to its readers' and its replay's.

| seed | bare run: late; worst | late; worst | machines | cores | messages | samples accepted | readable at p99.9, ms |
|---|---|---|---|---|---|---|---|
| 201 | 0.23%; 6 | 0.11%; 5 | 28 | 113 | 220 | 99.87% | 117 |
| 202 | 6.71%; 11 | 0%; 0 | 28 | 116 | 207 | 99.78%, so it does not count | 113 |
| 203 | 0%; 0 | 1.75%; 13 | 22 | 109 | 174 | 99.95% | 92 |
| 204 | 0%; 0 | 0%; 0 | 20 | 104 | 138 | 99.99% | 99 |
| 205 | 0%; 0 | 0.02%; 1 | 28 | 114 | 218 | 99.99% | 71 |

The number of machines follows the trial, which is one noisy machine's. Power lost by a machine with a tight loop, and 11 s later by the input log's leader: worst 70 ms.

**One change at a time**, set 2, 24 machines, 4 s, two runs each. Lateness hardly separates them on a set this good; cores do.

| | late | p99 of lateness, ms | cores |
|---|---|---|---|
| 8 slices, a spin of 30 µs | 4.4, 0.03% | 6.7, -4.2 | 107, 107 |
| 4 slices | 0.15, 0 | -5.5, -5.1 | 105, 104 |
| 16 slices | 0, 0.33 | -5.1, -2.6 | 111, 109 |
| no spin | 0.10, 0 | -5.3, -5.8 | 104, 102 |
| not pinned | 0.15, 4.65 | -3.3, 2.1 | 104, 105 |
| senders not first | 0.05, 0.03 | -6.4, -5.1 | 106, 108 |
| no preference for a thread's own slices | 0.12, 0 | -2.1, -4.3 | 107, 108 |
| single ticks on links of reach 3 that form a loop | 0.20, 0.03 | -3.4, -4.6 | 109, 107; 225 and 242 messages against 185 |

So the spin went, and a module gets slices by its share of its node. Senders first showed nothing here; it stays for the prototype's 2.9 and 4.9% without it.

`tight` on set 2: the bare run 1.25 s a second, the product 1.17 on 24 machines and 1.31 on 28, and 1.47 with single ticks (849 messages against 417).

**Set 3** (ping 1.8 to 1.9 ms, p90 3.4 to 3.7; the bare run 0% late). With a thread woken for a slice by its cost, on 24 machines, three runs of 5 s each:

| slices of a region | late | cores |
|---|---|---|
| 4 | 14.8, 0, 0% | 102 to 105 |
| **8** | 0.02, 0, 0% | 103 to 104 |
| 16 | 0.12, 1.4, 1.3% | 107 to 108 |

### How many machines

I expected more machines to buy slack. They do not: each adds messages, and at three modules a machine the thalamus with three tight partners has one of them elsewhere. Runs of 8 to 12 s, in turn:

| machines | set 3: late | set 4: late | cores | messages |
|---|---|---|---|---|
| 24 to 26 | 0.02, 0, 0.01% | 0.11, 0, 0% | 100 to 107 | 183 to 203 |
| 28 | 0.28, 0.16, 0.29% | 0, 0.06, 0% | 104 to 110 | 220 to 232 |
| 32 | 0.04, 0, 0.06% | | 111 to 112 | 277 |

Two longer runs on 28 of set 3 had 0.12% and 11.4%, the second mostly in that cut loop. So placement now also tries nodes that are three quarters full. The gain in lateness is within the noise; that in messages is not.

### Five minutes

Sets 3, 4 and 5 had 3.1, 0.33 and 1.6% of their ticks late, by at most 68, 12 and 16 ms, on 107, 105 and 107 cores, with 99.63, 99.97 and 99.66% of their samples accepted. Set 4 had a ping of 1.6 ms (p90 2.7), and set 5 of 1.6 (3.0).

**One lead is the verdict "too slow".** On set 4, 267 ticks were late in the first 275 s, which is under 0.1%. Then a trailing twin lost its modules, twice, and 708 were late in 25 s, and the record waited 1.4 s.
The slow copy stops counting at once, its twin must send 20 MB while it alone computes, the three modules went to three machines, and all of it was undone after 10 s and done again. A hand-over that keeps the slow
copy until one spare has all its modules [costs less](slow-machines.md). On set 3 the evidence is mixed: two of five verdicts had long late spells after them, and the worst spell had none before it.
A slow spell of the host could also cause both. On set 5 the record did not wait at any of three verdicts, and the eight worst spells began over 3 s from any of them, though three came soon after a move for a slow round trip.

Another is the input log: a quarter of the late ticks of sets 4 and 5 waited for a sample's seal, and members often sit on full machines.

Not tried on a cluster: opening a tick before the last one's slices, which took 6 to 10% off a lone module on 7 threads.

## One copy first

The worst lateness of the full `burst` on set 3, in ms:

| | with | without |
|---|---|---|
| 28 machines, 4 slices | 926, 953 | 936, 985 |
| 8 slices | 829, 984 | 912, 1,254 |
| 16 slices | 783, 749, 738 | 993 |
| 20 machines, 16 slices | 1,003 | 1,338 |

The gain grows with the slices, since a leader can use only as many threads as it has slices. It is far from the half that I hoped for. With three modules on each of two twins, one must lead two, so a third is the most.
Sixteen slices would be better in a burst and worse the rest of the time. The release took 2,415 on 34 machines, but falls behind without a burst too.

| variant | |
|---|---|
| follow as soon as a node's load is over its threads, and whenever the twin is ahead | `lab` on 18 machines: 76, 58 and 19% late against 74, 2 and 0.8%. Following cuts the loops within a node. No gain on `sleep` or `mammal` |
| follow only a twin that is ahead, with no leaders (4 slices) | 872, 926: as good there. I did not try it with more slices |
| also follow when merely late (16 slices) | 844 on 28 machines and 1,064 on 20: no better |

These were switches in a trial build, and have no commit. The run is on time again only 3 s after the burst, since a tick takes 0.8 ms at best.

## On one machine

Idle Zen 5 of 32 cores, one run each, equal digests.

| | 01a7080 | c06a77d | now | with the spin |
|---|---|---|---|---|
| `region`, one thread, s a second | 0.48 | 0.49 | 0.48 | |
| full `lab`, one copy, unpaced | 1.48 | 1.63 | 1.43 | 1.42 |
| `lab` of 1,000, unpaced | 0.22 | 0.26 | 0.10 | 0.11 |
| `lab` of 2,000: cores | 2.7 | 3.7 | 3.5 | 4.1 |
| `lab` of 20,000, far links: late | 3.1% | 0.8% | 0.3% | 0.6% |
| `tight` of 20,000, far links: s a second | 1.14 | 1.19 | 1.05 | 1.06 |
| `burst` of 16,000: worst, ms | 395 | 405 | 302 | |

At 52a7e7b on a slower machine, medians of three in turn with c06a77d: the full `lab` 2.46 against 3.05, and 2.23 for the bare run; `lab` of 1,000 0.12 against 0.42; 4.3 cores against 4.6; 0.7% late against 99.5%; `tight` 1.14 against 1.36;
the burst 438 ms against 869. The manual has the same against 01a7080, which still takes fewer cores for `lab` of 2,000 and for `tight`. I did not trace that; hearing both copies doubles the messages that a node takes in.

## Removed

`Effort`, `Hedging`, muting, holding, `prepare`, fork and join within a tick, and `--ordinary` with its mode in the simulation, which never reproduced what real machines did.

## Tests that changed with the design

- `batch_ticks` has new values, and three expectations of placement follow from them or from counting both copies' messages. 24 machines now take 40 modules of 1.2 cores, where 28 did.
- Several messages no longer share a packet, which only a test ever asked for.
- The tests of hedging, holding, `Effort` and `next_job` went with them.
