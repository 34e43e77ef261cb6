# Learning at steps within the tick

The rules were written in ticks, with a bit for each recent tick, 16-bit codes of spike times and rings by delay.

| Option | Judgement |
|---|---|
| learn once a tick, from spike times in steps | fewer passes, but a delay under 1 ms needs its weight within the tick. Not built |
| **treat the target's step as the tick, and multiply the time constants** | no kernel changes, and a step of 1 ms keeps its bits |

The largest difference from NEST 3.10, over the fixed trains at 1 ms and at 0.1 ms, is 5.1 × 10⁻⁵ `w_max`.

Rescaling was not all that it took:

- A source with finer steps can fire twice in one of the target's. Two visits of a row would race, and merging them would lose a spike. So one visit takes them in turn, on the scalar path, and the teacher's bitmaps have a layer for each repeat.
- Exponential codes give neighbouring steps the same code once `tau_plus` passes about 1,400 steps, and counting codes reach only 1,024 steps ahead. Such projections leave those kernels.
- Dopamine's level is a rate for each ms, so its integrals are divided by the steps in one.

The periods for settling a silent row stay 1,024 and 480 steps, which keeps the memory for each target. At 0.1 ms that is 10 and 21 visits a second, beside 4 for a cortical cell's spikes.
Longer periods were not tried. They would take 416 bytes a target in place of 144 for a `tau_plus` of 20 ms, and dopamine's work for each step grows with its period.
