# Bounded memory, and one streamed transfer

**Problem.** Tails, chunks and snapshots were held and sent whole. A module with 8,000 probed cells has chunks of 131 MB and a tail of up to twice that, so a node of 200 MB
died as a mere standby. Six known issues had this cause, four of them with tests that were expected to fail. The repair copied about 500 small files a second.

## Where a tail's blocks go

| option | verdict |
|---|---|
| Place a standby only where its tail fits | It leaves a run with one copy on a small cluster, and does nothing for a start after the limit was lowered |
| Map a scratch file, and let the kernel page | No user of a block would change. But a fault would stop the node's thread on a hung disk, bytes that rotted would get fresh checksums, and the simulation could not run it |
| Write blocks to spill files | Their lifetime is simple. But each block is written twice, and a full disk stops the spilling |
| **Leave them in the module log** | Chosen. A synced block is there already, so spilling costs no write. A segment stays while a block refers to it, and a rewrite moves the references |

The first three were judged on paper. What made the last one small is its answer to a block that cannot be read: the node recovers its log as after a restart, which the simulation has long tested.
The price is that a node which is short of memory can no longer mend a damaged log from memory. Spikes stay resident, so loading a checkpoint needs no read.

Checkpoints are not spilled, since pages, loaders and shipments know them by address. Back-pressure bounds them instead. It had to reach the runner too, whose 32 blocks of leeway were 32 checkpoints.

## The transfer

Parcels already had a window, a slow start and resumption, but lived in memory. `Upload` now reads them from stretches of files, and `Download` appends to a temporary one.
A stored tail is sent as the list of its records in the source's segments, so a source with a full disk still gives it. Pieces ride inside the messages that ask for a file, which kept their routing and their check of the generation.

That replaced the repair's own parts, the file server's encoded snapshots, and the rule by which a node declined what it could not hold.
A live holder still reads old chunks as a reader does, since that also finds them in a twin's tail or salvage. It now writes them as they come.
A checkpoint's pieces stay as they were: a burst waits for them, and both ends need them in memory. A fork's calls keep their own numbering, and are only cut to 4 MiB.

## Memory

Peaks are of resident memory, in MiB, from single runs. `check` gives the module of 6,000 probed cells 202 MB.

| case | limit | peak |
|---|---|---|
| that module, unpaced for 32,700 ticks | 212 | 195 |
| its fork late in a chunk | 212 | 89 |
| its paced resume | 212 | 205 |
| a resume without a holder's disk, after a power cut | 212 | 201 |
| run, stop and resume, with every sync a second late. `stop` took 3 s | 212 | 188 |
| 350,000 cells, a snapshot in every 50 ticks, syncs 80 ms late | 200 | 129 |
| repair of chunks of 66 MB, at either end. It was 82 | none | 44 |

## Speed

Three nodes on loopback addresses and one disk, on four cores of a machine with a load of 40 to 65. One node's chunks were removed, and the source's evicted from the cache.
The yardstick is a script that copies the files and syncs them in four threads. One bare TLS connection moved 680 to 1,050 MB/s. Each cell has three runs in turn, in seconds.

| record | script | repair before | repair now | `gather` before | `gather` now |
|---|---|---|---|---|---|
| 9,760 files of 11 kB | 2.8, 3.8, 3.0 | 22.6, 20.5, 18.5 | 2.4, 3.1, 9.2 | 3.2, 3.5, 3.1 | 4.2, 3.6, 3.8 |
| 1,460 of 420 kB | 1.3, 1.4, 1.8 | 11.9, 12.9, 12.5 | 5.6, 3.7, 2.4 | 2.4, 2.2, 1.5 | 2.3, 1.9, 1.5 |
| 12 of 66 MB | 1.5, 1.0, 1.1 | 4.5, 5.5, 4.4 | 2.2, 4.0, 2.0 | 3.5, 7.5, 5.2 | 2.4, 2.4, 2.0 |

| step, in single runs | seconds |
|---|---|
| Rows of chunks in an order, no rests on an idle node, and writes that overlap the next request | small files 6.3, middling 9.5, large 2.6 |
| Parts that also grow after a streamed file | middling 4.6 |
| The source packs the next part while the last one travels | small 3.2, middling 3.3 |
| `gather` takes turns by answer and not by chunk | large from 3.7 to 3.2 |
| An answer reads only the headers before it. It had read 128 KiB for each, or 8 MB for an answer of 2 | large `gather` 2.5 |

The repair's thread has the lowest priority. In one run with middling files it waited 2.0 s of 3.6 for a core, so a quiet machine should do better. That was not measured.

| target: half the speed of the script | median share |
|---|---|
| repair of small, middling and large files | 0.96, **0.38** and 0.50. For middling ones, a parcel for each took 9.5 s and whole files in shared parts 3.7 |
| `gather` of the same | 0.78, 0.72 and **0.46**. For large ones, taking turns by chunk took 5.2 s and by answer 2.4 |

## Pages

Mending by trial doubles its work with each place of damage, and XXH3 offers no shortcut. A page now ends with a checksum for each KiB, which adds 0.4% and is computed on the disk's thread.
It is outside the page's digest, so checkpoints keep their bytes.

## What went wrong

The simulation's models are tiny, so at first no seed reached any of this. Every fourth now treats 256 bytes as large.

- Nearly all of those seeds then hung in `resume`: a runner was given new orders only if a limit had changed, so blocks that came from the disk were dropped.
- The wire fuzzer ended a node with a forged record, which spilling was the first to decode.
- Beside a live run a streamed file was charged against the 16 MB/s for its check and again for its pieces, and moved at about 5.

A paced run with the rover went on while its nodes repaired the large chunks. In 15 s it had 84, 47 and 30 late ticks, against 30 and 131 before the change. In 30 s it once had 6,707, against 88.
The machine's load was 340 to 490, so these decide nothing.
