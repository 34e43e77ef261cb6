# Costs in proportion to what was asked for

## The problem

Ten scripts showed time or memory that grew with a population, a trial or all recorded populations, where the job did not. None changed a spike.
The figures are single runs on a busy Zen 5, of processor time and memory. Those before are from the report of the faults, on another machine.

| What | Cause, and mend | Before | After | NEST |
|---|---|---|---|---|
| `set` of `tau_m` in one of 200,000 cells | all cells' constants were worked out again. Now only those of the changed cells are | 8 to 13 ms | 0.1 | 0.1 |
| 300 such calls in PyNN, among 100,000 | the history kept each array. All but its first and last two epochs now have patches | 240 MB | 3 | 0 |
| 31 samples of 1,000 cells | every tick's was sent and kept. A signal can only begin where a cell was cleared, so only those phases are kept | 780 MB | 17 | 4 |
| the spikes of 10 cells among 20,000 | all were joined before any was dropped | 780 MB | 14 | 0 |
| `size()` of 10 million synapses | it listed them in Python | 933 MB | 6 | |
| ten points of a sweep | cells point to their population from an array that the collector cannot see into. `setup()` makes those references weak | 265 MB | 4 | 12 |
| reading two cells after 30 s | all cells' spikes were sorted at each call | 200 ms | 1.5 | |
| a turn with 4,000 populations | each went through all of its module's spikes | 1.4 s | 0.07 | |
| 4 s of a sine at 0.1 ms | each step was an intervention with a receipt. A *course* is one for thousands of steps | 8 s | 0.22 | 0.01 |
| 5 paced seconds with callbacks | each `run()` began the clock anew | 7 s | 5.0 | |

## What was not chosen

- **Sending the sine's steps from C++.** The client's own call took over 100 µs for each, so no loop around it could help.
- **A sine as a stimulus of the model** would cost nothing, but only until a script changes it, and would not serve noise. A course does both, at the price of more state in a checkpoint.
- **A proxy in place of a weak reference** broke PyNN's `id.parent is self`, which a test found.

## What is left

- A change still takes a copy of the population's array in Python, and the next digest hashes all changed parameters. Both go at the speed of memory.
- After `reset()`, probes can only be as sparse as divides the first tick, which is a multiple of 4,096. The script drops the rest.
- `size()` takes a time in proportion to the synapses.
