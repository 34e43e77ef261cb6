# Alpha synapses, conductance probes, and sheets

## Alpha synapses

Weights still go into the two input arrays, so delivery is untouched. In an alpha cell these feed two more arrays, which only modules with such cells have,
so other models keep their checkpoints and digests. The kernels of the earlier cells compile to within 32 bytes of their old size.

The calm step of a conductance cell needs only the mean conductance and its first moment, which are linear in both variables. Substeps take the mean alone,
and I guessed that the four of `IF_cond_exp` would do. Against integration at 1 µs, with `tau_syn_E` 0.2 ms under heavy inhibition:

| substeps | spikes, for 2,375 |
|---|---|
| 4 | 2,282 |
| 8 | 2,341 |
| **12** | 2,367 |

The other four regimes were within 0.7% with any of these. Only neurons that are not calm pay for them. With 200,000 cells and a Poisson stimulus, on one busy core,
a tick takes 0.067 ms for `IF_curr_exp` at 0.3 Hz and 0.133 for `IF_curr_alpha` at 4 Hz; 0.120 for `IF_cond_exp` and 0.201 for `IF_cond_alpha`, both under 1 Hz.

## Probing an exponential conductance

The engine adds a tick's input to such a cell at the start of the next tick, which gains a tick of lookahead. NEST's sample has it already.

| option | why not, or why |
|---|---|
| show the state as it is | one tick late, and never the peak |
| let readers shift the samples | the last tick has none |
| add the input at once in probed cells | the order of rounding changes, so a probe would move spikes |
| **sum it a second time, apart from the state** | costs only the probed strips, and their links' extra tick |

## The gaussian rule

Weighing each target by the density at its middle, as NEST does, needs a table for each row of sources, which is quadratic for a long thin sheet.
Drawing a point and rejecting those outside is slow for a wide `sigma`. So each axis inverts one tabulated distribution function between the square's edges.
For 8.2 million synapses on one thread:

| rule | building, s | ns an event |
|---|---|---|
| `gaussian` | 0.13 | 2.9 |
| `probability` | 0.09 | 2.8 |
| `fixed_indegree` | 0.06 | 3.5 |
| `fixed_outdegree`, which stores nothing | 0.02 | 1.8 |

## Listed synapses from Python

`numpy.savetxt` took nearly all of 17 to 35 s for 10 million rows. A binary file would have been a second format to read and to check. Instead the extension
formats the same text, on all cores: 0.38 s. `myelin.run(model)` then took 2.8 s, as did the saved file.
