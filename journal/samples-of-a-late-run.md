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

## Left

- A tick's lateness is stored as 32 bits of microseconds, so it reads as 35.8 minutes from there on.
- If the log's disks or network cannot take a sensor's rate at all, members drop what is over 128 MiB behind, and the sender keeps it until it can be marked.
- With the camera of 8,192 rates, 0.4 to 1.4% of punctual samples are still marked late, on a shared machine with a deadline of 50 ms. They come about once a chunk, when all three members copy
  their window into a snapshot at once. Reserving the buffers showed no gain above the noise. The snapshot should be made on another thread. With 512 rates it was 13 of 124,785.
- That camera's largest node levels off at 825 to 875 MB, from 75 s to 120 s.
