# A trace that stays

## The problem

[The first trace of the main job](where-time-goes.md) took a patch, a sampler beside every node, 250 MB of memory on each, and a script to join them. It found in one run what the report had hidden for two releases:
`overrun_causes` named modules and links, while the cause was machines that lost a third of their time for seconds. And one program was 0 to 80% late from run to run, so no lever could be judged by a few runs.

## Options

Only the last was built.

| option | for | against |
|---|---|---|
| A row for every tick of every copy, in a file on each node | any question can be asked later | 9 bytes a row packed: 62 GB a day for `lab`. A new kind of file for `gather`, `delete`, `verify` and full disks, and the failed machine's rows are the ones that go |
| A ring of such rows, written out around late ticks | little disk while on time | the same new files, and no table for a run that is never late. A node does not know when its twin's lateness matters |
| Totals and samples in the input log | no file, message or sync of its own. The log already had each node's usage every second, and the leader already traced each late tick back | only the questions that were thought of. A second is the finest view of a machine |

So the tracer that gave the blames now also logs the path that it walks, the hop stages gained the waits for frames and samples, and nothing was added beside them. Spells are found and judged by the reader.

## What it costs

`lab --neurons 1000` with the rover, on four local nodes of one thread, for 10 s on a crowded machine. That is a hard case: each node uses about one core, `/proc/stat` has 32, and 99% of the ticks were late.

| | |
|---|---|
| the meter threads | 69 ms of all threads' 36,182: 0.19%, or under 2 ms a second on a node |
| a node's totals in the log | 97 bytes a second: 0.3 GB a day for 36 nodes |
| the critical path | 330 bytes for a late block of 32 ticks, beside the 2,770 of its overruns; none for a punctual one |
| all of it, of that log's 2.5 MB | 4.2%, of which 0.24% would remain on time |

In a profile of `lab --neurons 3000` on three nodes, the meter, every reading of a clock and the functions that count or trace had about 1.2% of the samples together, with all that they did before.
Whole runs could not resolve it. On an idle 32-core AMD EPYC, `lab --neurons 20000` on eight nodes took 17.3 to 18.4 cores before and 17.9 to 18.7 after, in four pairs: **3% more at the median.**
Those runs were overloaded, with 31 to 72% of their ticks late, and the later program had other changes too. The meter took 0.08% there. Time commit 71ea53e4 against its parent on a run that keeps time to settle it.

## Arms

A coin orders each pair of periods, so a lever that does nothing differs from itself only by chance, however the spells fall. With spells of up to five periods, the error given was exceeded in
between 1 and 7% of 400 made-up runs (`ALeverThatDoesNothingSeldomSeemsToDoSomething`). An error over ticks, as if they were independent, would be far too small.

## The short spells

Four runs of 35 s under `bad_weather.py`, before the controller went by capacity, had 0.1 to 61% of their ticks late, in 122 spells whose median was 2 to 11 ticks.
Of the 37 that the reports listed, 22 had a node or its twin bad in that second, and most of a run's were on one pair of mirror nodes, while three to five good nodes stood idle. The rest had both losing 6 to 19%.
The critical path was 29 to 63% frames, 21 to 46% computing, 14 to 20% stalls, and never the input log. So on one machine short spells have the long ones' cause at a smaller dose, and no mechanism of their own showed.
They call for moving sooner and for headroom. What a real network adds to them is not known.

## Wrong guesses

- **That a gap in a module's computing means a failure.** The first reports called whole spells faults where nothing had failed. A thread had lost its core between two tasks.
- **That the time of the last call would do for a thread's waking delay.** Calls come every 0.2 ms and a thread may wait 2 ms, so later calls hid it. The sum of the delays is the sum of the wakings' times less that of the calls', whoever woke whom.
- **That one sampled place in a block would do.** The last tick of a block makes the digest, and short links leave every third tick. The place now moves.

## Next

- See what [the samples](samples-that-left-in-time.md) leave open.
- A spell has one reason, however long it is. Judge one that lasts for many seconds piece by piece.
- On a full machine, a compute thread that gives way to the network's threads counts as lost time. One with 3% stolen was bad for 98% of a run.
- The end of a run, from the last tick until the command returns, is not in the report. Nor is the critical path of an unpaced run, whose ticks have no times.
- `status` does not say which threads are pinned. The node's log and the report do.
