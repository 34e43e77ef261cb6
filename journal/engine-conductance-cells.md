# Integrating the conductance cells

NEST uses an adaptive Runge-Kutta method. Steps that differ between neurons suit vectors badly, and synapses of 0.2 ms rule out one Euler step. Rates must
agree within 2%. The yardstick is the same equations at a step of 1 µs in double precision, fed the same spikes, in eleven regimes.

Each substep takes the conductances at their exact means and lets `v` relax under them, through a rational function that never overshoots. The EIF
cell's exponential current enters as a negative conductance.

| | worst error in the rate |
|---|---|
| `IF_cond_exp`, 2 substeps | +1.7% |
| `IF_cond_exp`, 4 substeps (chosen) | −0.2% |
| EIF, 8 substeps, reset at the end of the substep (378e43e) | −4.6%, at 560 Hz |
| the same, going on from the reset for the rest of the substep | −1.4% |
| the same, with a term for the exponential's own growth, and its current at the reset (chosen) | −0.9% |
| that with 4 substeps | −3.2% |

The first version took all substeps for one vector before the next, which is one chain of dependent instructions. The EIF model of the survey took 5.3 s
for a simulated second. Taking each substep for 16 vectors in turn brought that to 2.5, with the same bits.

## One step for calm neurons

The EIF cell still cost 3.8 times `region`, and the profile was all substeps. Yet in most ticks most neurons do nothing that needs them.

The first idea was a cheap step for neurons far below threshold. It was dropped on paper: the survey's cells sit within a few mV of `v_thresh`, as
driven cells do. So the one step had to handle the exponential. Along a known path, `z' = b(t) + g e^z` has the exact solution `-log(1 - ∫ g e^B)`, which needs
one sample of the exponential and a short polynomial. Fast synapses need the second term of the Magnus series, and nothing needs a division. Neurons that
might fire are listed, gathered and given the old substeps (34e1d9e). Each lane decides for itself, so neighbours and vector width do not matter.

Milliseconds a tick for 200,000 sources and 200,000 noisy cells with no projection: the fifth percentile of three alternating runs on a very busy Zen 5.
Sources and noise are about 0.1 of each with AVX-512, and 0.2 with AVX2. The new build has faster delivery too, which these models do not use.

| | AVX-512, before | after | AVX2, before | after |
|---|---|---|---|---|
| `IF_curr_exp` | 0.14 to 0.18 | 0.16 to 0.17 | 0.41 to 0.44 | 0.31 to 0.38 |
| `IF_cond_exp` | 0.43 to 0.53 | 0.20 to 0.23 | 0.77 to 0.99 | 0.35 to 0.44 |
| EIF at 10 Hz | 1.63 to 2.00 | 0.47 to 0.50 | 2.95 to 3.04 | 0.85 to 0.87 |
| EIF, three parameters drawn | 1.89 to 4.82 | 1.55 to 1.65 | 8.5 to 8.9 | 2.49 to 2.61 |
| EIF at 115 Hz | 2.36 to 2.42 | 0.89 to 1.14 | 4.02 to 4.26 | 1.79 to 1.99 |
| EIF that is never calm (`tau_w = 1`) | 1.87 to 1.90 | 2.53 to 2.57 | 3.44 to 3.48 | 4.39 to 4.44 |

The last row is the price: a wasted step, a gather and a scatter. With its synapses, the survey's EIF model takes 1.45 s against `region`'s 0.77 with AVX2, and
0.95 against 0.61 with AVX-512.

Errors in the rate, in per cent, over 40 cells:

| | substeps alone | with the calm step |
|---|---|---|
| `IF_cond_exp`, the worst (0.2 ms synapses) | +0.90 | +0.36 |
| EIF at 560 Hz, the worst | −0.85 | −0.85 |
| EIF, the worst of the other nine | −0.29 | −0.37 |

What went wrong on the way:

- The calm step first looked less accurate for fast synapses, −0.55% against −0.02%. The yardstick was at fault: it took each conductance at the start of its
  microsecond, which overstates a 0.2 ms synapse by 0.25%, and that had hidden a bias of the substeps.
- A new regime, `a = 80` with `tau_w = 1`, showed the substeps 1.6% fast. Advancing `w` before `v` made that −0.2%.
- On AVX2 the calm `IF_cond_exp` was at first no faster. Highway 1.0.3's `Compress` copies a 1 KB table to the stack at each call, which was 70% of the loop. Every
  spike of every cell had been paying for that too. With a static table, listing lanes needs no branch either. That is the only change to `IF_curr_exp`.
- Splitting the step in two loops over a tile, to shorten its chain, first lost (0.57 against 0.47 for `IF_cond_exp` on AVX2), because the compiler copied the returned
  vectors through integer registers. Writing them through a reference won about 8%.
