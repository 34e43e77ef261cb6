# The samples of a run that is minutes late

## The problem

Members kept every sealed, unsaved sample in memory, so the seal could lead the saved mark by only 32,768 ticks. A brain at a third of real time reached that in under a minute.
From then on nobody was answered. The rover held its samples back until all were late, another client's were refused after 65 s with no marker, and a camera of 8,192 rates
grew each member by 33 MB a second.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Mark samples late while the seal is stopped | Bounded, but they came in time, and a loop would be open for as long as the run is late |
| Let the clock slip | Lateness would no longer be reported, and the world does not slip |
| No samples in the ledger: always feed from the log | Snapshots get small, but every restart then needs old chunks, and an intervention that was logged hours ahead pins where reading begins |
| **A window in the ledger, and a cursor into the log for the rest** | A run on time works as before. A snapshot gains one index for each late sensor, and older snapshots are still valid |

The cursor is for each sensor, since a camera's window is 512 ticks and the rover's 32,768. With one cursor, a full window would starve the other sensors.
The modules' nodes needed no change: they can only be sent what is in a member's window.

The window is 16 MiB, where the limit was 64, because it is copied for each snapshot. The price: if saving stalls, a module with a wide sensor waits sooner.

## The first fix passed the test and did not work

With the window, the camera's members still grew, and 31,722 of 44,522 samples were unanswered after 45 s. Two more limits were in the way, with links of 20 ms:

| change | unanswered after 45 s |
|---|---|
| the window alone | 31,722 |
| the leader had at most 16 of these ticks under way, for commits of 40 ms. It may now go on at twice the clock's speed | 28,546. Memory looked bounded, but only because members had begun to drop offers |
| `--link-delay` counted what was on its wire as unsent, which held the log to 256 KiB in 20 ms | 0 |

So count the answers, and not only the memory.

## Markers for a client that follows the brain

A client that answers each actuator value sends for ticks that are as far behind the seal as the brain is. Outcomes were known for 65,536 ticks, and a marker needs that, or a retry of
an accepted sample would be called late. Older outcomes are now kept sparsely, the newest 65,536 of them. Such a client has none after its own, so it is marked at any lateness.

Readers sorted inputs in a window of 85 s. Widening it to the lateness would have held an hour of samples, so a second cursor goes ahead and collects only the old markers.

## Punctual samples that were marked late

With that camera 0.4 to 1.4% still were, about once a chunk. On a busy machine counts of late samples say little, so a preloaded library timed the CPU that a node's own thread
used between two waits, and took a stack in the long turns. The snapshot was the suspect, and was only one of four causes. All members come to them at about the same entry, so no witness helps.

| on the node's thread | longest turn | now |
|---|---|---|
| copying the whole log to rewrite its file | 82 ms | entries are shared, and the disk's thread copies them |
| encoding the snapshot | 55 ms | a copy of the ledger is encoded on the archive's thread |
| growing and shifting the window of samples | 35 ms | it lies in pages, which that copy shares |
| freeing an archived chunk | 7 ms | on the archive's thread |

Runs of 10 s in turn, with a deadline of 20 ms for the camera and 5 ms for a sensor of 10 channels, at a load of 55 to 80 on 32 cores:

| | before | after |
|---|---|---|
| CPU in turns of over 4 ms, ms | 1,745, 1,177, 1,008 | 472, 203, 139 |
| late samples of the camera | 123, 119, 44 | 58, 0, 0 |
| of the small sensor | 288, 227, 95 | 211, 47, 1 |

The load fell during these. At a load of about 30, neither had one in 13,760. A sample is still timed when a member reads it, so one is late if all three lack a core until its deadline.
The kernel's time stamps were not tried: a camera fills a socket's buffer within such a stall.

## Left

- A tick's lateness is stored as 32 bits of microseconds, so it reads as 35.8 minutes from there on.
- If the log's disks or network cannot take a sensor's rate at all, members drop what is over 128 MiB behind, and the sender keeps it until it can be marked.
- With the camera of 8,192 rates, the largest node levels off at 825 to 875 MB, from 75 s to 120 s.
