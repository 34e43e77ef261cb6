# Decays, doubles and shared teachers

## The problem

No model was to be over 5% slower than in 0.3.0. `GLIF` took 1.6 times as long and `E-GLIF` 2.7, since both have feedback and so [went to double precision](numerics-4.md), which mended wrong results.
Apart from that, a tester had seen a `teacher` onto 16,000 targets take over 100 s for 400 ticks.

Unless a row says otherwise, the builds ran at once on one core of a very busy Zen 5, once each, and their processor times were compared.

## Own cells

Three quarters of `E-GLIF`'s time went into the interpreter. Two thirds of its operations, by count, took four alpha-shaped conductances through the stages of `rk4`.
Those equations are linear, so each stage is two products with constant factors. That is the same method but for rounding, and belongs to numerics 4.
It is done only for variables that decay alone or are fed by such. In a densely coupled system the products would outnumber the stages' operations.

| Time against the row before | `GLIF`: AVX-512; AVX2 | `E-GLIF` | Bits |
|---|---|---|---|
| Registers lie 272 values apart. At 256, doubles used few of the cache's sets | 0.96 to 0.98; 0.96 to 0.98 | 0.98; 0.93 to 0.96 | same |
| Two vectors of doubles are stored together, with no conversion back; the state is fetched ahead at those stores, and not in one burst | 0.95; 0.92 | | same |
| That, the gathered stages, and `exprel` without its exponential where all lanes are small | | 0.59; 0.67 | other |
| **Failed:** tiles of 128 cells, so that the doubles' registers fit the first-level cache | 0.95; 1.02 | 1.00; 1.01 | same |

With four drawn time constants, `E-GLIF` gains only a tenth, since each cell then reads its own factors.

Against 12b0619e on a quiet Zen 3, in three runs, `GLIF` takes 1.71 to 1.81 and `E-GLIF` 1.24 to 1.29. **The goal is still missed.** The 1.6 above was of another processor.
A vector holds half as many doubles, and the state has twice the bytes, so `GLIF`, whose exact method has nothing left to gather, tends to 2.
Only its synapses in single precision would help, which needs an interpreter of mixed types. That was not built.

Built-in cells at fine steps, at 1.06 to 1.23, pay for their remainders: `Izhikevich` has six arrays for four, and all of its loss is in that loop. They were left as they are.

## Teachers

The number of targets was not the cause: with a teacher for each, 16,000 take 0.13 ms a tick. It took many teachers **in one channel**, and there were two causes.

- Each teacher's spike marked all of a channel's scattered targets. Now a channel is marked once in a step.
- Each visit went through all of a channel's teachers, and paired each of their spikes with each input. From 16 teachers on, a channel now keeps a count for each step.
  A visit works out once what a spike in each step would take, and multiplies. The sums have another order, so earlier numerics keep the old loop. In these runs no weight differed.

Seconds for 2,000 sources at 20 Hz with 200 synapses each onto 16,000 cells, and 16,000 teachers at 10 Hz, with the start:

| Teachers in a channel | Ticks | Before | After |
|---|---|---|---|
| 1 | 210 | 0.03 | 0.03 |
| 16 | 210 | 0.12 | 0.11 |
| 160 | 210 | 0.47 | 0.07 |
| 16,000 | 74 | 1.05 | 0.02 |
| 16,000, onto scattered targets | 74 | 9.4 | 0.10 |

The tester's model was not kept, so it is a guess that the last row is that case. The trial still budgets for the old loop, which only makes it choose a miniature sooner.
