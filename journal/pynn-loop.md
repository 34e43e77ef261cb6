# PyNN in a loop

## The problem

Each `run()` started the nodes and resumed the run, at about 300 ms a call, and a change ran the trial again from 0. Rates and parameters could not change
at all. `get_data()` took 18 s for 10,000 cells.

## One lock-step run for a trial

Every module takes interventions with a delay of 0, and `run()` is `set` calls, one `step`, and a read from streams that stay open. With
`benchmarks/pynn_loop.py`, on 32 cores shared with builds; medians in ms:

| Cells | 30 | 300 | 3,000 | 10,000 |
|---|---|---|---|---|
| a turn, at a load of about 30, one run | 5.9 | 6.6 | 8.8 | 8.5 |
| NEST, likewise | 4.3 | 9.8 | 194 | not done in 60 s |
| a turn, at a load of 130, three runs | 13.7-16.4 | 18.6-20.0 | 15.0-20.6 | |
| NEST, likewise | 6.8-10.5 | 16.0-19.9 | not done in 55 s | |
| `get_data()`, at a load of 30 | 6 | 33 | 325 | 1,050 |

In a profile at the higher load, 16 ms of a turn were the wait in `step`, and 2 were Python. NEST's turn includes its own counting, which grows with the record.
Ours did too, so a trial now keeps running counts.

`get_data()` was quadratic in Neo: given a plain list, a segment compares each train with all before it. A `SpikeTrainList` is taken as it is. What is left is
Neo's constructor, at 0.1 ms a train. NEST's backend puts that off until a train is used, and so returns in 6 ms.

## Currents

Step currents that exist at 0 ms stay stimuli of the model, since sending them as `i_offset` would round differently and change old scripts' spikes.
A network of 2,000 cells gave the same bits before and after. All else is summed into `i_offset`, with the negative of any stimulus that no longer holds.

That costs 0.3 ms a tick for one noisy cell, and 8 ms for 10,000, whose 80 kB a tick go through the input log. A noise stimulus in the engine would
cost next to nothing. It was not built.

## What interventions cannot do

They cannot add a probe or change a stimulus. So the history of changes is kept, and a new run repeats it. Probing everything in advance is not possible
beyond 16,384 values.

A one-to-one Poisson source is a stimulus, for its exact counts, and is also what a loop most often changes. The options, of which only the last was built:

- Never make it a stimulus: changes old scripts' noise, and cannot exceed 1,000 Hz.
- A new run at each change: exact, but quadratic again.
- A new run at the first change, in which the stimulus ends there and the source takes over. Only above 1,000 Hz does each change need a new run.

The worry was that the added projection would change the rounding of the past. The repeated probes were equal to the bit, also in parts and with two copies.

## Nodes that outlive the script

A lock-step run waits for ever, and a killed script or a pool's worker runs no exit handler. A shell that reads from a pipe stops the run when the pipe closes.
The first version held the nodes in a generator's `with` block. A forked worker that called `setup()` would have freed that generator and removed its
parent's run, so it is a plain `ExitStack`, which does nothing when freed.
