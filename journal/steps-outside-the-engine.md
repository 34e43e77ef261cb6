# Steps outside the engine

The engine numbers a spike `neuron * n + step` (see steps-within-the-tick.md). Frames, blocks and forks then needed only widths and ranges times `n`.
These were the choices elsewhere.

## Readers

- `SpikeReader::visit_next` could have passed such numbers on, at no cost. A program written for neurons would then have got wrong ones in silence. So it still gives
  neurons, once for each spike, and `steps()` has the rest. A module with one step copies nothing.
- CSV keeps the stored order, by neuron and then step. NEST's format and SONATA are sorted by time within each tick, since SONATA's file says that it is.
- The digest chains the steps only where a module has several, so those of stored runs stand.

## PyNN

All whole-number times in the package became steps. Three things did not fit ticks.

| problem | options | choice |
|---|---|---|
| an `ACSource` or noise changes within a tick | the mean over each ms, which is another model; a stimulus for each step, which ends after 30 s; an intervention with a step | the last. A current of 700 Hz gives `pyNN.nest`'s voltages within 0.01 mV |
| `run(10.5)` | refuse it; compute to 11 and hold the rest back | the second. A change at 10.5 repeats the trial, as other changes of the model already did |
| a probe of every step has room for 1,638 cells at 0.1 ms | always every step; the greatest common divisor of the intervals and of the times at which runs ended | the second, since `clear=True` begins a signal anew at any such time |

Wrong guesses: I forgave rounding errors before rounding a delay, and 33.449999999999996 became 33.5 where NEST has 33.4. It is now plain `floor(x + 0.5)`.
And a run that was made anew at 2.3 ms read its spikes from tick 2, and gave the one at 2.2 twice. The new tests caught both.

One delay for a whole projection is refused if it is off the grid, as in a model file, though NEST rounds it.

## The trial

The bench feeds a module its own spikes from stand-ins. With delays under 1 ms that link has a reach of 0, which a run never has, but the engine takes it.
For the microcircuit, `check` gave 2.85 cores and 1.37 s a second on two threads, and a run took 2.95 and 1.33.

For the multi-area model in 32 modules it is far off: 141 million spikes a second and 2,190 cores, where a run of 320 ticks had 11.0 million and about 300.
The one area without input from others is right, at 0.9 times NEST's rate. The miniature keeps every neuron's inputs among 2.6% of the neurons, so I take it that
their shared inputs ignite it. That is not mended.

## The microcircuit

Against 7 seeds of NEST, 16 of Myelin are within 2.2 standard errors in 30 of 32 figures. The rates of L5E (7.68 against 7.53 Hz) and L6I (7.838 against 7.824) are 3.2 off.
The reference implementation gives 7.57 and 7.829. Slowed tenfold at 1 ms, Myelin had 7.66 and 7.84, so if there is a bias, it is older than steps.
