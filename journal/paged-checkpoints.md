# Checkpoints of weights that learn

## The problem

A checkpoint was one blob, copied within a tick, kept in memory, logged and sent whole. A learning `region` has 260 MB of weights beside 2.4 MB of neurons, and rewrites
each row four times a second from several threads. No tick may be late for a checkpoint, and a node has 4 bytes for each weight in all.

## Options

Only the last was built. The others' figures are arithmetic.

| option | verdict |
|---|---|
| Copy on write, large pages | Any 64 KiB is written within 10 ms of the freeze, so all 260 MB are copied in a few ticks |
| Copy on write, a page for each row | 1 GB/s of copies into fresh memory at first, a test in the kernel for each row, and a side pool that nears a whole copy if the disk is slow |
| `fork()` | The same copies as page faults, in a process with threads |
| One copy stops and writes straight from its arrays, while its twin carries on | No cost in the engine. But there is no twin with `--copies 1` or after a failure, and the pause lasts as long as the disk likes |
| A thread applies the logged spikes to the pages on disk | Doubles the cost of learning |
| Pages inside the blocks | Log, shipping and repair would need no change, but a tail is in memory, so it is a standing copy |
| **Each page at another tick, mended by the logged spikes** | chosen |

A weight depends on its own past and on spikes, never on another weight. With the spikes given, the engine can run on arrays that are partly rubbish, and a page that is
put in at its own tick stays right from there on. So the kernels know nothing of checkpoints, no mask says which pages are valid, and a page is copied while no tick is open.
The price is that loading costs a sweep's worth of learning. That overlaps the transfer.

Each page carries its block's spikes, 4% more bytes. That makes a checkpoint self-contained at its last tick, so tails, shipments, snapshots and forks kept their meaning, and
only had to ask whether it is whole. Pages are fetched by the code that fetched synapse lists, and the store format is the same.

**A fixed schedule, or pages as the disk allows?** With a fixed one both holders have the same files, so either mends the other, and which pages a snapshot needs follows
from the setup. In return a stalled disk stops its copy after 32 pages, and a twin cannot make a fresh checkpoint for a substitute, which so has up to 12 s more to recompute.
A period of 1.5 sweeps is a compromise that was not measured: 1 would write 33 MB/s for good, more than a standby's link carries, and 2 adds 4 s to the substitute's backlog.

The record waits for the transfer. A tick is saved only with its state on two disks, and a third standing holder would cost 21 MB/s for each module.

## Numbers

One machine of 32 cores under a load of 45 to 80; `docs/internals/pages.md` has the method and the failover.

| a holder's peak, MB, at 4 Hz | before a failure | through it |
|---|---|---|
| first version | 414 | 523 and 550 |
| with a fixed threshold for `mmap` | 379 | 394 and 415 |

| the tick path's time for the first or last page of a sweep | ms |
|---|---|
| the small state of 4.8 MB encoded in five nested steps, by the wall | 12 to 15, and up to 55 |
| encoded straight into memory that is ready, in processor time | 4 to 6, and 13 once when it was not ready |

## Wrong guesses

- That only the queue of pages would take memory. Buffers of a megabyte raise glibc's threshold, and each of twenty threads' arenas then keeps the most that it ever had.
- That the pages would be the cost on the tick path. The small state was, by its copies into fresh memory.
- That a checkpoint's presence in the log makes older ones needless. Recovery cut a fork's log to its newest inherited checkpoint, which a standby had only as a list of hashes.
  And `verify` passed on an older checkpoint that a node had dropped from memory, so a resume failed. The simulation found both: the first in 3 of 200 forked seeds with parts and experiments, after 380 others had passed.

With `relearn` replaced by a plain step, 9 of 40 learning seeds fail, so the simulation does see wrong weights.

## Left

- A module with listed synapses keeps its first state in memory, with the weights.
- A substitute that is under 1.5 times as fast as the clock misses 60 s. It could fetch the next sweep while that is being written, and start from there.
- Twins copy the same page at the same tick, so neither hides the other's 4 ms.
