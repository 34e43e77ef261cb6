# Numerics 4

## Own cells with feedback are computed in double precision

Remainders mend a sum, but not its terms. They could have been extended to `vt += b`, yet each further form would have needed its own rule: `min(vt + b, most)`, `x *= 1 - 1e-8`, a swap through another variable.
And beside a fast exchange, the rounding of the coefficients is as large as a decay of hours, so a closed kinetic scheme would drift. Double precision needs no rule for any of these.

- The choice follows from the equations alone. So no intervention, cut into parts or parameter changes it.
- A gate reads `v` within an exponential and trades nothing with it, so Hodgkin-Huxley cells and an NMDA block stay in single precision. Counting the block's `each_step` as feedback made that cell 2.5 times as slow.
- The state keeps all 53 bits. Two floats would have 48, and `x = 0.1` would then fail `x == 0.1`.
- Comparisons of clocks, stored times and `I` stay in single precision, where `t - last >= 0.3` holds after three steps of 0.1.

## Cost

CPU seconds of a whole run on one thread, as medians of three on a busy machine. The cells took 10,000 steps of 0.1 ms, and the projections carried 120 million events.

| | 0.3.0 | Now |
|---|---|---|
| 100,000 `IF_curr_exp` | 0.74 | 0.79 |
| 100,000 `IF_cond_exp` | 1.38 | 1.43 |
| 20,000 `HH_cond_exp` | 3.2 | 3.3 |
| 20,000 `IF_cond_ampa_nmda_gaba` | 1.8 | 1.9 |
| 20,000 `GLIF`, with feedback | 1.9 | 5.0 |
| 20,000 `E-GLIF`, with feedback | 5.0 | 10.7 |
| 20,000 AdEx cells as equations, with feedback | 0.71 | 1.27 |
| a static projection after `weights=` | 2.6 | 2.8 |
| a `tsodyks` projection after `weights=` | 0.94 | 3.5 |

Built-in cells at a step of 1 ms run the same code as before, unless their time constants are long.
