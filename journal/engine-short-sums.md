# Coarse weights and short sums

## The problem

Delivery was 77% of `region`'s tick, at 2.5 cycles for an event where its one store needs 1. Prototypes on an Intel core had gained 1.4 to 1.6 with
weights of 9 bits, sums of 16, bands of 16,384 and half a random word for each target.

## What was built

- **The same words and targets as before.** Only the weight is new. It comes from the 16 bits that the product of the word and the strip's width has below the target.
- **A unit that is a power of two,** of the projection's own, so that coarse and fine weights still share a channel exactly. An offset and a scale of 16 bits each give the
  mean and the deviation, and start-up checks both over all 65,536 draws.
- **Sums of 16 bits as a mere cache** in front of those of 32. The same bits come out either way, so slices, parts, gains and exports needed no change.
- **A total in place of carries.** The weights are totalled in a vector. A sum that wraps makes the sums' total fall short, and its rows are then summed again in 32 bits.
- **Adds to whole words,** with the weight already in the right half.

## Options

Times of delivery's kernels against the old ones, on `region`'s subrows, with the variants taking turns in one process. The Ice Lake was heavily shared and the Zen 3 idle.
The code is on the branch `kernel-prototypes`, and the first row is in the commit "Sum coarse normal weights in 16 bits".

| | Ice Lake, AVX-512 | Ice Lake, AVX2 | Zen 3, AVX2 |
|---|---|---|---|
| One loop draws, decodes and adds, with 16-bit adds and loads | 0.72 | 0.77 | **1.13** |
| the same as one long chain, with no pipeline | 0.84 | 0.84 | 1.09 |
| the same with half a word for each target, and two more rounds for the weights | 0.68 | 0.70 | 1.05 |
| the same with targets loaded in pairs | 0.62 | 0.85 | 0.93 to 1.13 |
| Drawing first, then decoding and adding: 16-bit adds | 0.63 | 0.79 | 1.03 |
| 32-bit adds at any even address | 0.63 | 0.89 | 0.98 |
| **32-bit adds to whole words** | 0.63 | 0.90 | **0.88** |
| the same with the drawing woven in | 0.60 | 0.88 | 0.85; with every core busy 0.94 against 0.89 |
| coarse weights into sums of 32 bits | 0.71 | 0.90 | 1.03 |
| the adds alone, to whole words | 0.38 | 0.41 | 0.46 |
| the adds alone, of 16 bits | 0.40 | 0.42 | 0.75 to 0.93 |

Half a word for each target would gain 5% more. It was refused because the targets would then depend on the weights: a control without plasticity, or a sweep
of one deviation, would be another network.

The prototypes bounded overflow by chance, at 1e-60. That does not hold for a chosen volley: the 500 sources of one cell, which an export names, are a light load on
average and wrap that cell's sum twice. A test does just that. A branch after each add cost 3%, and the totals cost about 2%.

The old levels, halved, gave a distribution function within 1.3e-3, which a Kolmogorov test on 4 million weights sees. Annealing found levels within 1.9e-4, whose tails
past 3.7 deviations then came out a fifth too thin. The levels in use are within 3.1e-4, and have 12 of 65,536 draws there for a normal's 13.1.

## Wrong guesses

- That a gain on Intel carries over. The first version took about 0.75 of a tick's time on Ice Lake, and 1.22 on Zen 3. There a store of 16 bits costs half as much again, as if
  the cache had to read the word for its error code.
- That vector work hides behind the adds. On Zen 3 the two times simply add up, at about 4.2 instructions a cycle, however they are woven.
- That the processor overlaps a chain of 60 cycles with the next. Cutting it in three gained 14% on a busy core.
