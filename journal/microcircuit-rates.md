# Does the microcircuit's L5E fire too fast?

Sixteen seeds gave L5E 7.68 Hz and L6I 7.838, against 7.53 and 7.824 for seven seeds of NEST. Both gaps were 3.2 standard errors.

Reading the Poisson tables, the rounding and truncation of delays, the weights, the draws of `fixed_total` and the initial values showed nothing.
Those two figures had been picked as the worst of 32, so the test was to take fresh seeds on both sides. NEST takes five minutes for each, so we also wrote a plain simulator
of 25 lines that shares nothing with the engine: double precision, the Mersenne Twister, stored synapses and delays that are really drawn again.

| Hz, mean ± deviation over seeds | Seeds | L5E | L6I |
|---|---|---|---|
| NEST, as kept | 7 | 7.53 ± 0.10 | 7.824 ± 0.008 |
| NEST, fresh | 8 | 7.56 ± 0.06 | 7.828 ± 0.009 |
| the plain simulator | 24 | 7.62 ± 0.11 | 7.835 ± 0.012 |
| Myelin, fresh | 60 | 7.60 ± 0.12 | 7.830 ± 0.012 |

With the pooled deviation, Myelin is within about one standard error of both fresh samples. Its first sixteen seeds were high, and NEST's first seven low. Our wrong guess was that a second run
with 7.66, slowed tenfold, confirmed a bias: that is half a deviation from the mean.
