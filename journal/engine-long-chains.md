# Long chains of vector instructions, and short subrows

## Lognormal weights

All three uneven brains have them. They cost 0.95 ns an event in `sleep`, where normal ones cost 0.5 in `lab`, though the vector units had time to spare.
A weight is one chain of about 80 cycles, and the instructions that wait for it fill the scheduler. In a loop of its own on Zen 5, in ns for an event:

| | free core | busy core |
|---|---|---|
| the adds alone, which is the floor | 0.31 | 0.40 |
| the release: two steps, through memory | 0.50 | 0.74 |
| 8 fewer instructions: `vpermb`, `vreduceps`, `vscalefps`, and a conversion with no check | 0.44 | 0.66 |
| those in three steps, kept in registers | 0.37 | 0.53 |
| in five (chosen) | 0.32 | 0.50 |
| five, with no check for carries | 0.32 | 0.49 |
| decoding and adding in separate loops | 0.55 | 0.66 |

The survey's lognormal model takes 0.76 to 0.82 of the release's time with AVX-512, and 0.87 with AVX2, where 68 vector instructions for 16 events are
the limit and constants do not fit the registers. There, separate loops were 22% slower on that model, and one vector at a time with a barrier between the steps
18%. On Zen 3 they made `mammal` 12 and 14% slower.

Returning four targets in a `std::array` made g++ 12 pack and unpack them in a vector register, and the whole model 1.4 times slower.

## The EIF cell

Its calm step and its substeps each held the same exponential in a longer chain. It now has a loop of its own over the tile, and the tile's 32 KB of terms
are no longer zeroed at each call, which was 8% of the substeps. The survey's EIF model went from 1.04 of the release's time to 0.94. The calm step is about 150
vector instructions, or 38 cycles at best, and takes about 48 on a quiet core. Scalar stores in place of the scatters gained nothing.

## Short subrows

At full size `sleep` has 3 million subrows of 5 synapses in a tick, and each drew a vector of 16 words. With AVX-512, a list of the quads that are needed is
made first, four are drawn at once, and the real words are compressed together. Against the build before:

| | |
|---|---|
| 800,000 cells with subrows of 6 | 0.82 |
| delays 1–255 | 0.80, together with a fix to the choice of loop and vectorized loops over the rows |
| fan-out 100, delays 1–20 | 0.89, likewise |
| `sleep` at full size | 1.00 |

The last was a surprise, and is not explained. That brain's adds go to sums of 260 KB, and with its neurons they are most of its time. AVX2 holds only
two quads and has no compress, so by a count of instructions it would gain nothing, and keeps the plain loop. The merging form of `vpcompressd` was no faster
than the zeroing one.
