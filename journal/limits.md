# Running at the stated limits

## The problem

The manual's limits had been checked as refusals, but not run. Three runs stalled or worse. All figures are from one machine of 32 cores with a load of 30 to 60
from other work, and from single runs, so they show progress or the lack of it, and no more.

| run | before | after |
|---|---|---|
| 4,096 modules of 32 cells on three nodes, 320 ticks | 64 ticks saved in 90 s | all in 19 s |
| a 4,096-channel sensor, and a follower killed | leaders came and went at one entry even before the kill | saving within 500 ticks of the clock, 3 to 15 s after the kill |
| two modules of 200,000 cells that fire in every tick | 3,625 MB by tick 1,888; 12 false failures | 1,360 MB at most over all 9,000 ticks; none |
| 262,144 links between 512 modules | no first tick in 45 s (measured after the first three were mended) | 64 ticks in 25 s |
| 4,096 sensors of one channel | 1,600 ticks saved in 17 s (likewise) | 8,384 |

65,536 populations, 262,144 projections between four modules, 16,384 probes, 16,384 actuators, delays of 255 and a module of 2²⁴ cells all ran to their end.
One more than each limit is refused within 2.5 s.

## Causes, and what was done

The changes went in as two batches, so few have a figure of their own.

| cause | change |
|---|---|
| A connection moved 64 KiB between two turns of the node. With turns of 100 ms, a report of megabytes held up the heartbeats behind it for seconds. | After a long turn the sockets get as long. With this the 4,096 modules went from 75 s to 19 s. |
| Writing a report took longer than the gap between reports. | A rest for each copy, and a budget of blocks for the whole report. |
| Turns were longer than the input log's patience, so no leader lasted. | Patience doubles while leaders are lost and nothing is saved. |
| A catch-up was one message with up to 4,096 seals of 64 KB. | Pieces, and a wide seal takes a position for each 8 KiB, which keeps a chunk to 32 MB. |
| At most 8 wide samples were under way, so a commit of over 8 ms lost ground. | 32. |
| Senders and receivers kept over 512 ticks at 4 bytes a spike. | Dense ticks are bitmaps. |
| Frames kept the queue to a member full, and reports are not queued behind a backlog, so the node seemed silent. | One goes every 300 ms regardless, and a message of frames is limited in spikes as well as bytes. |
| Writing a chunk copied it twice, and grew its buffer by doubling: 1,592 MB at the peak. | One copy gave 1,536 MB over a longer run, and writing large items in place 1,360. |
| Subscribing was quadratic, and every feed was asked for again every 20 to 100 ms. | One merge, and a gap that grows with the number of feeds. |
| With thousands of sensors every round of seals ended a chunk, and took a snapshot of them all. | A large snapshot waits until the log has grown by half its size. |

## Not built

- **Patience from a node's own turn length.** A slow leader would then stretch its own patience, and it is the one that should be deposed.
- **Discounting all of a member's stalls from others' silence.** An overloaded leader is always stalled, and would never miss anyone. It only reads its sockets once before it judges.
- **A denser code for stored spikes.** It would halve the tail under runaway firing, but the digests cover the coded bytes.
- **Dropping the intake of blocks behind the base.** A twin that is sent those blocks may need to recompute them.
- **Raising the limit on a message** for large checkpoints. Decoding one would still stop the receiver for seconds.

## What failed

A pieced checkpoint was at first left wholly out of its shipment, which the check of incoming messages refused. The unit test had skipped that check, and simulated
modules are too small for pieces; a real run of 2²⁴ cells found it.

The sockets' share at first also went to a flooding client, which got 1,696 messages into one turn. It now ends after 64 messages from clients.

## What is left

Every turn polls every copy, which takes 20 to 45 ms at 2,730 copies, and a `Save` lists every late tick of every module. So 4,096 paced modules are saved at only
tens of ticks a second, and a loaded machine can still log that a node "hears no leader". The tail is in memory, so under runaway firing it grows with a module's size.
