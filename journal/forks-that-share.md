# Forks that share their parent's chunks

## The problem

A fork copied its parent's record: for a day of `lab`, 7 hours and 7 TB. A hard link needs no new way of deleting, since each run removes only its own names. But a chunk is salted with its path, which has the run's id.

## Whose salt

| option | why, or why not |
|---|---|
| No id in the salt, or one for a whole family | A sibling's chunk from after the fork would pass for the run's own |
| The ancestors in the setup, handed to every reader of a chunk | Scans and repairs work without a setup on purpose. Losing it would make the record look damaged |
| Links only as a local form, salted anew when they leave | Offloading, mending and repair all compare or copy bytes |
| **Empty files on each disk, which name the ancestors** | Chosen. A name cannot be damaged, the setup restores it, and all disks have the same bytes. A disk without it writes its own salt, which stays readable |

On a cluster a link helps only if the fork's homes have the chunks. So a fork with a past of 16 chunks or more takes its parent's plan and keepers, if it has all those nodes. Whatever cannot be linked is copied, chunk by chunk.

## Measured

Four modules of 50,000 Poisson sources, forked at their end for 100 ticks. Two runs each on a busy machine, not in turn:

| ticks | copying, s | sharing, s | the fork's own MB |
|---|---|---|---|
| 40,960 | 0.54, 0.40 | 0.30, 0.31 | 18, from 91 |
| 409,600 | 1.21, 1.33 | 0.42, 0.52 | 18, from 824 |

At 4 million ticks of smaller modules it took about 1.5 s. Half of that was reading each chunk's header through a watched disk, which is now done only for chunks that the parent has inherited. That was not timed again.

## What still grows, or is still copied

- A link for each chunk, and the new holders' usual check of their chunks in the background.
- The input log. Its entries name the parent's nodes, and the ledger's state at a position needs all before it. It is 0.2% of `lab`'s bytes, but most of a small brain's with sensors.
- Synapse lists. The run's folder has them twice inside its setup, so sharing them needs another format of that.

## An id is no history

At first a fork asked its homes to link whatever they had under the parent's id. A gathered copy has its original's id, and the original can be set back and go another way, so a fork of the copy got the wrong spikes. The first mend linked only through the parent's own addresses, and in its generation. That missed the archive: a fork through a folder that had missed a resume linked the given-up history there. Linking also hid damage, so a fork of a parent with no good copy of a chunk exited 0.

| proof | why, or why not |
|---|---|
| Address and generation | Neither names a history. Removed |
| The last chunk's digest on each disk | One disk can have chunks of two histories, and a late holder lacks that chunk |
| Each chunk's last block, found by its records' headers | `lab`'s blocks are about 32 kB, so that reads nearly all anyway, and sees no damage |
| The last saved mark inside each chunk | Histories can part after it |
| **Read each chunk, and compare its last digest with the input log's** | Chosen. A `Save` now ends at each chunk's end. A chunk without such an entry is copied, and a copied one that differs refuses the fork |

So a fork's time grows with its parent's age again, at the speed of reading, on all homes at once. The archive is read by the command alone. The table above is from before this. With the same model and the files in memory, on a host at six times its cores, two runs each in turn:

| ticks | unread: wall, processor s | read: wall, processor s |
|---|---|---|
| 40,960 | 2.2, 2.7; 1.2, 1.4 | 2.2, 3.3; 1.0, 1.2 |
| 409,600 | 2.8, 2.6; 2.1, 1.8 | 3.7, 4.4; 2.1, 2.1 |

A day of `lab` on 40 nodes would read 175 GB on each, which is minutes. That was not tried.
