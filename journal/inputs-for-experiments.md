# Lock-step, interventions and cameras

## The problem

Only the built-in rover could make a run wait, sensors gave only currents, and nothing could be changed once a run had begun. All figures are from one shared
32-core machine under a load of 30 to 50, with local nodes, by `benchmarks/inputs.py`. Each is one run, and they vary by a factor of two or more.

## Saving within a block

A robot that reads the record after a step of 20 ticks would wait for 12 more, which only its next step can bring.

| Option | |
|---|---|
| Compute the block to its end with no samples, and load a checkpoint afterwards | work thrown away at every step, and spikes that left would be wrong |
| Blocks of any length | every reader, chunk and index assumes 32, and copies would have to cut at the same ticks |
| A padded *stub* of the open block, with one digest | copies that cut at different ticks, or that catch up from whole blocks, could not be compared |
| **A stub, and a digest for each tick** | chosen: any copy can vouch for any mark, however it got there. It costs 8 bytes a tick in the tail, in lock-step only |

The tick's digest covers output, not state, so a step never hashes the neurons. A wrong state that has not shown yet is caught at the block's end.
What I missed at first: an answer's last item was always right to its block's end, so its limit could be the saved mark. A lagging holder's stub is not, and the
limit now says so. The simulation's audit ignored limits, and failed 8 seeds of 540 until it followed them as readers do.

`step` does not wait for saving, which would put two syncs and a report in every step. The same connection's readers wait instead.

| Neurons, 200 steps of 20 ticks | steps, s | replay, s | ratio |
|---|---|---|---|
| 200 | 0.25 | 0.04 | 6.7 |
| 40,000 | 0.68 | 0.59 | 1.15 |
| 400,000 | 8.19 | 8.79 | 0.93 |

A step cannot be shorter than a commit of the input log and the hops around it, 1.1 ms here. The demo with its rover took 10.5 s as a command, and its replay 6.4 s.

Setting a value, stepping and waiting for the record took 25 ms for 200 neurons, to the tenth of a millisecond. A reader does not ask past the mark that it knows, and
learnt the mark from a status every 25 ms. Asking ahead made it 11 ms at the median, and 6.5 ms as the sum of each stage's quickest tenth: three commits and a sync, one after the other.

A step repeats its samples, which for 16,384 rates would be 1.3 MB. A repeat is now logged as an empty sample, and readers fill it in. With that, 16,384 rates took
1.27 times a replay's time, and 163,840 took 1.78 times.

## Interventions

A module's interventions are one more sensor, so feeds, sealing, recovery, replay and forks needed almost nothing. Two things had to differ.

- A tick may have several, from several clients. They carry a stamp and act in its order, so a retry or a new leader cannot reorder them.
- They are logged when they come, not when their tick is sealed. Otherwise a robot that waits for a receipt before its step would wait for ever. It also lets the client
  hold its samples back until the receipt, which is what makes lock-step repeatable. That costs one commit; naming the interventions in the samples would save it, and was not built.

The engine keeps the changed parameters as state, and derives again only the terms that depend on them. Logging the history of changes instead would grow without bound.

## Cameras

Events are logged as sent, 4 bytes each. Six paced seconds, with the log's leader killed halfway and a Python sender:

| Events a second | late samples of 6,000: small sensor, camera | late ticks | wall, s |
|---|---|---|---|
| 10,000 | 29, 30 | 235 | 6.00 |
| 1,000,000, three runs | 41, 38; 35, 36; 248, 189 | 18; 81; 150 | 6.00 |
| 10,000,000, three runs | 249, 639; 674, 928; 661, 2,537 | over 5,900 | 6.3 to 8.9 |

At a load of 15, a million gave 6 and 10 late samples and 1 late tick, and setting, stepping and waiting took 5.3 ms.
At a million, the machine's load decides the figures and not the camera. The third run of each of the last two rows had the camera on connections of its own, which
cannot show on loopback: they are for a real network, where a whole frame to three members takes many milliseconds. Ten million does not keep time here. The profile is flat,
and 41% of it is on the nodes' own threads, where copying and encrypting lead. Sorting and Elias-Fano coding at the client would cut the bytes about fourfold, and is the next thing to try.

## The disk that an event takes

All nodes together, for a camera of 1,000 events a tick whose pixels are recorded: 24 bytes an event after 2,000 ticks and 19 after 20,000, and 15 in a fork. What grows is 4 bytes on each of three members,
and 2 in the record's two copies. The rest is the module logs and the snapshots of the input log, which do not grow.

Samples of whole numbers are now packed, as each value's distance from the one before, in groups of 32 with one width. That keeps the order in which events were sent, which Elias-Fano coding would not.
A fixed 19 bits would be 5% shorter for random pixels, and 60% longer for the ascending ones of a mask. It is in the codec, so offers, appends and chunks all gain, and so do the pixels of a frame camera.

| bytes an event, on all disks | before | random order | ascending |
|---|---|---|---|
| after 2,000 ticks | 23.4 | 19.0 | 16.0 |
| after 20,000 | 18.9 | 14.4 | 12.7 |

Three pairs of paced runs at a load of 50, old and new in turn: at a million events a second, 214, 113 and 99 of the small sensor's samples were late before, and 133, 74 and 87 after. At ten million the load decided.

## On separate machines

At 5e1bd25, four nodes and a client, each on its own machine, while a replay of the full `lab` loaded their network. A member that held two modules lost its power early in the paced run.

| | |
|---|---|
| 10 s, a 640 × 480 camera at a million events a second, a rate sensor, `set` and `silence` | every receipt true and every accepted event logged. 141 ticks were late, and 1.0% of the camera's samples and 0.9% of the other's, three quarters of them sent in time |
| lock-step on the three that were left | a step of 20 ticks took 14.7 ms, and 3.7 times the replay, which ran on the client's machine |
| a fork with a lesion and a new seed | running after 3.8 s |

Each record equalled its replay's. PyNN was not tried there.
