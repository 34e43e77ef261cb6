# Why a slow machine held up the record

## The problem

A tick is published once both holders have synced it, so the slower one sets the record's age. In 5 minutes of the full `lab` it was 279 ms at p99.9, against a goal
of 200, though a copy that trailed by 64 ticks was meant to take its twin's blocks. On a slower set of machines, runs of 3 to 6 s had 474 and 348 ms.

A throwaway patch had the leader print both copies' state whenever a block was over 130 ms old. The slow copy was 150 to 230 ticks behind and still computing
its own blocks, for hundreds of milliseconds.

## First guess: it did not know that it trailed

It judged that from its senders: all had to be 64 ticks ahead. A module in a tight loop with another on the same slow machine never sees that. Now any late copy
asks, and its twin answers only when it is two blocks further, which is the fact that matters (1d54891). It costs one small message a block while late.

The next run had 300 ms, and the same picture. So that was at most a part.

## The cause: checkpoints in front of the blocks

The twin made a fresh checkpoint for every asker whenever its own was over 512 ticks old, however little the asker trailed. So the first blocks came behind 2.4 MB, on
one connection, to the machine least able to take them in. In the trace, the wait ended as the slow copy's base jumped.

| option | |
|---|---|
| blocks on the urgent connection | would put 100 KB in front of the input log's messages |
| checkpoints in pieces, between blocks | needs reassembly, and still sends what is not needed |
| **ask for a checkpoint only with over 512 ticks to recompute** | chosen (389ae0f). The copy makes its own regular ones |

A holder that is being replaced had also been sent every checkpoint made for its substitute. It now takes one in 4,096 ticks.

## Result

| record's age at p99.9, ms, on the same 40 machines | |
|---|---|
| before, 3 to 6 s | 474, 348 |
| after, runs of 5 s in which a machine was replaced as too slow | 226, 111, 124, 116, 180 |
| after, 5 minutes with four readers and three such replacements | 103; the oldest was 151 |

In the simulation, the longest gap in saving when a node is made ten times slower fell from 0.22 to 0.17 s.
The price is that a late copy may take its twin's blocks from 33 ticks behind, not 65, and is then no second opinion on them.
