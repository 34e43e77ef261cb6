# Long stimuli, and times that are almost whole

## A current with a value for every ms

PyNN's `StepCurrentSource` becomes one stimulus for each value, and the engine looked at every stimulus in every tick, in the run and again in the trial.

Sending long sources as interventions, as an `ACSource` is, would have been a few lines. But `i_offset` is summed in another precision, so spikes could
change, and `to_model()` and model files would have stayed quadratic. A cursor over sorted stimuli needs state that follows checkpoints and threads.
The engine has an interval tree instead, which is constant and gives the stimuli in their declared order, so every sum keeps its bits.

Timing PyNN's other sources at two sizes found a second square: each source that is not in the model was evaluated at every change of any of them.
Single runs on a busy machine, in seconds:

| | before | after |
|---|---|---|
| 2,000 `DCSource` pulses, made after the first `run()` | 48 | 0.7 |
| 1,000 `ACSource`s, one after another | 48 | 0.9 |
| 1,000 turns, each with a new pulse | 20 | 9.2 |

A turn still takes a few µs for each source that was ever made. 40,000 steps now take 1.8 s, against 2.1 s for the same sine from an `ACSource`.

## Rounding

The engine rounds `tau_refrac` and a Poisson window up, so 3.0000000000000004 ms took four ticks. Mending that in the engine would change stored runs. Resume, replay and fork
read the stored setup and the packed interventions, and never parse the model's text again, so the loader and `intervene` are the places to do it.

Rounding each number is not enough for a window: a `start` and a `duration` that are both fractions can add up to a little over a whole number. The duration is
shortened by that much. The tolerance, 5 × 10⁻⁷, is the one that the PyNN backend had, and covers single-precision arithmetic on small numbers.

## The cost cache

A trial on one core records that threads gain nothing. Keeping only trials that had all 8 threads would make small machines try at every command, so the cores
and the memory that a trial may use are part of the key.
