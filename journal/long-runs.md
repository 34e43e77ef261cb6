# What a long run costs to read

**Problem.** In a run of an hour, 1,000 ticks of `inputs` or `overruns` took 30 s, and so did `report`. `gather` took 134 s for 644 MB in 70,000 files.

All figures here are single runs on 32 cores with a load of 80 to 95, from three nodes on loopback addresses. `rover` is 3.6 million unpaced ticks of two small modules
with the rover, 532 MB. `files` is a million ticks of 40 small modules, 64 MB in 9,800 files. No paced hour was timed.

## The profile

A `report` of 1.7 million ticks took 8.2 s, of which the command computed for 0.9. In a chunk of over 2 MB, a node opened the file once for each item's header and again for the item.
It now reads 128 KiB at a time.

| `report` of `rover` | seconds |
|---|---|
| before | 9.5 |
| buffered reads on the node | 2.3 |
| and decoding on other threads | 1.9, a gain within the noise |

`report` still reads every entry. Running histograms in the ledger would end that, but members would have to unpack each save's timings on the path of ticks.

## Windows

| option | verdict |
|---|---|
| A summary file beside each chunk | It needs its own repair, gathering and messages, and has to follow foundings |
| A cache that readers build | The first read stays slow, and readers write nothing |
| Search by each sensor's seals | A sensor may have none near the probe |
| Search by the saves, with a small index in the progress | Chosen. The ledger derives it, so forks, resumes and outcomes have it with no further code |

The index has the greatest distance of an ordinary input from the saved mark, eight spans of inputs that were over 65,536 ticks from it, and the eight longest stretches in which a sensor only repeated.
A probe interpolates, since each may cost a chunk of 16 MB. A window of `inputs` went from 8.1 s to 0.11 s, and those of `overruns` and `events` take 0.07 s.

A paced run that stays over a minute late has only outliers. A window then reads one of the eight spans.

## Copying

`gather` waited for each file's round trip, and synced every folder above it. It now has eight ranges of 16 chunks open, and syncs each range once it is written.
`files` went from 13.6 s to 3.7 s, and `rover` takes 3.0 s. A script that only wrote and synced 7,000 such files took 1.4 s, which makes 2.0 s for 9,800.
With `syncfs` first it took 3.3 s, since that waits for everybody's data. Eight threads that each read and wrote took 4.3 s for `files`, and the simulation cannot run such readers.

The repair now fetches the small chunks that fit in one part together, and they share their syncs. That took it from 270 files a second to 500, a tenth of what the disk can do.
The next limit seems to be the 1,024 transfers of an order, with a review between two orders. Larger orders have not been tried. Large chunks were not timed. [Both came later](bounded-memory.md#speed).

## Snapshots by default

A fork at the end of `rover` took 9.4 s. Elsewhere it replayed the run in a scratch run, and with a snapshot it still copied the record twice.

| option | verdict |
|---|---|
| A period that the leader doubles when the disk fills, after which holders drop every other snapshot | It suits any length, but the repair, `verify` and kept pages all go by a fixed list |
| A list that is fixed at the launch, from the free disk and an upper estimate of the size | Chosen. Nothing is ever deleted. Gaps grow after an hour, so that a run without an end does not spread them thin |

A snapshot that is asked for makes every module take a checkpoint in the same tick. In a paced run a default one does not: it keeps the module's own last checkpoint, and up to 4,352 ticks of blocks.
The fork command now recomputes the ticks after the snapshot itself, so there is no scratch run.

The model of `benchmarks/long_run.py`, with 3.6 million ticks in 1.7 GB, had 18 MB of snapshots. A fork at tick 3,590,001 took 8.3, 8.4 and 8.8 s on four cores of its own, and 22 s among other work.
Nearly all of it is copying the record. So a large brain misses 15 s by far: an hour of the full `lab` is over 100 GB. That needs chunks which two runs share, and their salt has the run's id.

Two more changes gave 8.9, 7.4 and 8.9 s together, and were dropped: finding the samples by a search of the log, and encoding the ledger only after the last chunk.

| paced, four regions of 20,000 neurons, 45 s, side by side on four cores each | with two default snapshots | without |
|---|---|---|
| processor seconds | 59.7, 50.5, 52.2 | 58.5, 52.6, 53.1 |
| late ticks | 149, 2,603, 814 | 284, 2,782, 337 |

That machine was too noisy to show a small effect on late ticks, and no full-size run was compared.
