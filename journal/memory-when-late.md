# What grows while a run is late

## The problem

Ten brains on 200 overloaded processes were up to 9 s late, and the largest node used 309 MB, against 62 MB on time
([slowest ticks](slowest-ticks.md#ten-brains)). I did not repeat that run, so I cannot say how its 309 MB divide among the causes below.

I used `lab --brains B --neurons 1000`, paced, with one thread a node, on four cores that other programs were busy on too. That is a far worse
overload, and no two runs are alike. Memory is each process's peak resident size.

## Cause 1: the input log's chunks were bounded in entries, not bytes

A `Save` lists every late tick of every module, at about 11 bytes each: 140 KB a block for 400 modules, against 3 KB on time. A member holds up to
4,096 entries twice, and copies them again to write a chunk or its file. By my arithmetic a chunk of that run could reach 60 MB with the rover's seals
among its entries, and 290 MB without.

| option | verdict |
|---|---|
| list only the latest few modules of a tick | `export overruns` would lose rows |
| code the lateness as differences | perhaps a fifth of the bytes, but still no bound, and release 0.1.0 would read such a run as having no overruns |
| chunks of varying length | another format: a position gives its chunk by division |
| **one empty entry for each KiB, before a large entry** | chosen. Every reader already skips them, and they add about 2% to the chunk |

Seals get no fillers. Each chunk ends in a snapshot that holds the unsaved samples, so wide sensors would write those again and again.

| 3 brains, 3 nodes, 170 s, side by side, once | saved ticks | largest file of the input log, MB | nodes, MB |
|---|---|---|---|
| before | 19,680 | 19.0 | 176 to 197 |
| after | 20,768 | 4.0 | 116 to 142 |

The test in `tests/sim/growth_test.cpp` has 200 modules late for 6,000 ticks. Without fillers its log reaches 12.8 MB.
The disk still takes those 11 bytes: 16 GB for an hour's ticks of 400 late modules, on each member.

## Cause 2: reports queued for members that could not read them

A late block's summary has 16 bytes a tick, and a report repeats up to 16 blocks of each copy. Starved members read more slowly than that came. `ss`
showed 6 to 8 MB unsent on every other node, and behind the kernel's buffers a node would queue up to 64 MiB for each of three members.
Each report replaces the last, so a node now skips a receiver for which over 64 KiB wait.

| 10 brains, 16 nodes, the rover | largest node in each run, MB |
|---|---|
| before, 60 s | 83, 285, 265 |
| after, 60 s | 135 |
| before, 120 s | 134, 389 |
| after, 120 s, side by side with those | 250, 181 |

## What still grows, up to a limit

Those runs saved only 64 to 1,344 ticks. Modules compute on while saving stalls, until a tail has 32,768 ticks. Frames that a slow module has
yet to take in wait in its inlets, and only the senders' tails limit those. In one more run, heaptrack put 70 of the largest node's 100 MB of heap there, and under 9 MB in
send queues. The 250 MB above is probably the same, but I did not trace it. No run lasted an hour.

## A wrong guess: more patience when late

Starved members are without a leader for much of the time, and then nothing is saved. Seals are far ahead of a late run, so I let the patience rise
with an eighth of the lateness, from 6 ms to 120. One brain of 4,000 neurons a module, six nodes on two cores, 15 s, in turn:

| patience | leaders | saved ticks |
|---|---|---|
| 6 ms | 17, 12, 17 | 3,456, 3,136, 2,560 |
| rising | 5, 7, 5 | 2,752, 2,688, 3,360 |

It saved no more, here or with ten brains (544 and 128 ticks in a minute, against 384, 704 and 512), so it is not in the product.

## Not built

With 25 or more copies on a node that has a fraction of a core, saving can nearly stop. The kernel's buffers still hold megabytes of old reports, and a
member reads only 64 messages from a connection in each turn, however long the turn. Reports that wait for the leader's acknowledgement would end that, but must
not make their node look silent. With over 130 copies on a node, a quarter of its thread went to `Outlets::receive`, which searches a peer's subscriptions once for each feed that it asks for.
