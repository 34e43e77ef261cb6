# One reader on several threads

One reader got 116 to 137 million spikes a second, and a mouse fires 340 million. Decoding was 44% of its thread, and most of the rest was filling a batch, at 17 bytes a spike.

- Modules are decoded side by side, and then ticks are written side by side, each at an offset that is counted first. Both need no order, so the batch is the same as before.
- A vector zeroes what it grows by, on one thread, which costs about as much as filling it. So a C++ batch is resized and not cleared, and Python gets arrays that were never zeroed.
- The threads start with the first row of over 128 KiB, so small runs have none.

A reader also began by asking every node how far the run is. That is needed for a run that is over or halted, since any node may know of a later history. Members that have a leader with the run's clock are the run,
so a reader now asks them first, and everyone after 200 ms or at the first answer that says otherwise.

`benchmarks/large_record.py --modules 60`, three times each in turn on 32 idle cores of an AMD EPYC, in million spikes a second through the C++ reader:

| | before | after |
|---|---|---|
| from four nodes | 161 (155 to 172) | 364 (364 to 397) |
| from a local run's disks | 154 (146 to 160) | 353 (352 to 363) |

That is just over a mouse, with 60 modules and not 400. The changes were not timed one by one, and Python was not timed.

With `--modules 400 --ticks 2048`, one run gave 453 from nodes and 148 from disks. Those ticks are all in module logs, and in no chunk, which may be why disks are slower there.
