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
From the fourth row on, the first column flatters by a fifth: the old kernel was built otherwise there, and was that much slower against the bare adds.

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

## What each change gained

`engine_bench` on one thread of a Zen 3 with AVX2, against 12b0619e, as the median and range of five runs in turn:

| | before | after | ratio | goal |
|---|---|---|---|---|
| `region`, s/s | 1.076 (1.056 to 1.135) | 0.908 (0.860 to 1.081) | 0.84 | 0.65 |
| its burst | 21.5 (20.9 to 21.9) | 18.1 (17.6 to 21.9) | 0.84 | 0.65 |
| `region` on seven threads | 0.49 (0.48 to 0.57) | 0.50 (0.47 to 0.56) | no gain | |

Runs in turn differ by more than the single changes do. So all versions also ran at once on one core, where they meet the same noise, and their processor times were compared. Medians of five cores:

| after | `region` |
|---|---|
| coarse weights and short sums | 0.90 |
| one first round of AES for all of a subrow's vectors | 0.91; kept, since it is three instructions fewer and gives the same bits |
| the Poisson drive from half words, as at fine steps | 0.86 |
| cells that add the sums and the drive themselves, with the same bits | 0.84 |
| subrows of up to 80 with no inner loop (branch `kernel-fill-80`, which the table above includes) | 0.85; left out |

In the same way, once each, 30 models of the survey took from 0.84 to 1.04 of their time. Over 1 were one queued band (1.04), drawn parameters (1.03) and `fixed_indegree` (1.01).
On Ice Lake `region` took 0.85, and its burst 0.94. On shared Zen 4 machines a real run of `region` took about 0.93, in 12 pairs from 0.78 to 1.2.

Cells take only short sums in their own loop. With sums of 32 bits, with learning, and in own cells, the passes are still apart.

## Cycles for an event

On Zen 3, at an assumed 3.25 GHz, from a profile's shares of a tick of 0.87 ms and 960,000 events:

| | before | after | floor |
|---|---|---|---|
| decoding and adding | 2.0 | 1.5 | 1.05, the adds alone |
| drawing the words | 0.55 | 0.6 | 0.4, for 17 rounds of AES in a subrow |
| look-ups, totals and clearing | 0.2 | 0.3 | |
| the drive and the cells | 0.75 | 0.55 | |
| all | 3.55 | 2.95 | 1.05 for the store |

What stands between them is the count of instructions, at about 4.2 a cycle. An event takes 4.25 to add, of which 2.25 only bring its target and weight into registers, and with AVX2 about 2.2 to decode and 1.6 to draw.
A goal of 0.65 leaves 2.3 cycles. Even half a word for each target and bands of 16,384, which remove the most that independent draws allow, come to about 0.75 by count.

A burst has no floor of its own. In its profile 91% of a tick is the same work for each event, and look-ups are under 4%, so sharing them has next to nothing to gain. Rows that are due together still have no target in common.

## Checks

- `synapse_bits | dieharder -g 200 -a -Y 1 -k 2`, for whole words and with `--width 12512` for the weights' bits: no failure.
  For the words, four results were weak, and passed with more samples. For the weights, `rgb_kstest_test` was weak (p = 0.0014), and still so at 1,300 samples, where the run was ended.
  Seeds 2, 3 and 4 gave it 0.68, 0.61 and 0.42. The five tests after it ran one by one, and passed.
- `benchmarks/compare_activity.py region` is within 2.7 standard errors of NEST in all 12 figures, and `brunel`, which has neither change, within 1.1.

## Next

1. Measure on Zen 4 and 5, which most real machines are. Zen 4's profile stalls at the two chains of vector instructions. The branch `kernel-four-stages` spreads them among the adds, with the same bits. It was 3% slower on Ice Lake.
2. Find why seven threads gain nothing. At 0.49 ms they are only twice as fast as one on that machine, so it is not the events that bound them.

The first has since been [measured](kernels-on-zen-4.md), as have constant weights in short sums, which lost.

## Wrong guesses

- That a gain on Intel carries over. The first version took about 0.75 of a tick's time on Ice Lake, and 1.22 on Zen 3. There a store of 16 bits costs half as much again, as if
  the cache had to read the word for its error code.
- That vector work hides behind the adds. On Zen 3 the two times simply add up, at about 4.2 instructions a cycle, however they are woven.
- That a burst can have one more array of short sums whenever the last is full. A volley onto a few cells of a wide band then took 32 KB for every few thousand events.
- That the processor overlaps a chain of 60 cycles with the next. Cutting it in three gained 14% on a busy core.
