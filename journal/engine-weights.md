# Weights and their sums

## Sums that never wrap

Sums must not depend on order, so they are integers. A weight must hold to 1e-5 beside one 10,000 times larger, which takes 31 bits before anything is
added. And the in-degree of a redrawn network is not known without drawing it all, so no bound can be proved at start-up.

- 64-bit sums halve the block that fits the cache. Not built.
- Float sums in a fixed order never wrap, but make the order part of the format, and drift over 60,000 inputs. Not built.
- Chosen: 32-bit sums, and a branch on the sign flag after each add that notes a carry. Taking the branch out gained nothing on a free core and 3% on a
  busy one. Each projection rounds to a unit of its own, so adding a projection changes no other's weights. Those within a factor of about 64 share a
  channel; `region` has two.

## Drawing a normal weight

It has to come from what is left of the word that picked the target, in a few instructions.

| option | distribution function off by | decoding |
|---|---|---|
| Sum of four bytes, as the baseline | kurtosis −0.3; not tried | |
| The quantile function as 32 cubic pieces (378e43e) | about 5e-5 for a normal, by estimate | 33 vector instructions in one long chain |
| Eight half bytes look up levels that have a normal's moments, summed with uneven factors | 7e-5, by exact convolution | 21, and the same on AVX2 and SSE4 |

The cubic failed the Kolmogorov test on 4 million lognormal weights whose deviation is three times their mean. It also needs four look-ups in tables of 32,
which are seven instructions each on AVX2. The levels came from a random search for zero fourth and sixth cumulants. Their tail is 0.97 of a normal's at 4
standard deviations, and 0.68 at 5. Lognormal weights are a power of two of the same variable, and pass that test.

## Without floats

Scaling that variable took six more instructions: convert, multiply, add, clip, subtract and shift. The sum's six factors are free, so start-up now
searches for ones that give the wanted deviation to 1e-5, and a weight is the sum plus its mean. That needs a deviation between about a fiftieth and a
sixth of the mean, and other normal weights still take the float way. A test convolves the factors for 60 deviations exactly, and finds each within 1.5e-4 of the
normal distribution function. The gain is in [the inner loops](engine-inner-loops.md).
