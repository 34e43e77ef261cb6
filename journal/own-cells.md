# Cells as equations

## The problem

A model's survey of 30 published networks found that 7 could be written. Nine needed a third receptor and nine a cell of their own.
Whatever lets users write equations must keep two things: the same bits on every machine, and a model that is data and runs no code.

## Interpret a graph

| Option | Why, or why not |
|---|---|
| Generate C++ | every node needs the same compiler, and a received run would execute code |
| A JIT | executable memory, and a back end for each instruction set. It can be added later from the same graph |
| **An interpreter over tiles of 256 cells** | a prototype cost 2 to 4 times compiled code for the cells alone |

There are three layers. The setup stores the cell as written (`OwnCell`), with no method applied, so it is small and easy to check.
`StepGraph` applies the method and fixes the order of the arithmetic, and belongs to the numerics version. `Program` only schedules that graph.
Every operation rounds its own result, so fusing operations, or keeping conditions in masks, can change no bits.

## An accumulator in registers

The first interpreter (1912624) made a pass over the tile for each operation: two loads, a store and four additions of pointers for one useful instruction.

| Option | |
|---|---|
| Fused pairs and triples of operations | Their number grows with the square or cube of the operations, and each still stores its result. Not built |
| **An accumulator of 16 vectors, or 8 with AVX2** | An operation is one instruction a vector, with its operand from memory. Only values that are read twice are stored. Built (197e0c0), with the same digests |

In s a second on one thread:

| | passes | accumulator | built-in cell |
|---|---|---|---|
| `region`, idle Zen 3, through `myelin run`, medians of six in turn | 1.75 (1.71 to 1.82) | 1.55 (1.45 to 1.75) | 1.15 (1.11 to 1.27) |
| 4,000 Hodgkin-Huxley cells, the same | 1.00 (0.95 to 1.02) | 0.86 (0.82 to 1.04) | |
| 200,000 of them | 54 (53 to 55) | 52 (49 to 59) | |
| `region`, busy Zen 5, the engine's median tick, twice | 0.86, 0.81 | 0.68, 0.61 | 0.52, 0.52 |
| 4,000 Hodgkin-Huxley cells, the same | 0.49, 0.43 | 0.29, 0.28 | |
| the same with AVX2 only | 0.65, 0.64 | 0.50, 0.49 | |

So `region` as equations takes 1.2 to 1.3 times the built-in cell's time with AVX-512, and 1.34 on the Zen 3, where the aim was 1.25. I expected three times as fast for plain operations.
With AVX2 an instruction is decoded for 64 cells and not 256, which costs much of the gain. Why the Zen 3 gains less again is not traced; a guess is that it mispredicts the one indirect jump.
Half of a Hodgkin-Huxley step is now `exp` and `exprel`. A leaky cell goes through six arrays where the built-in one has three: the arrivals of each receptor, and the time since the last spike, have their own.

Brian2's C++ standalone took 4.7 s a second in single precision and 4.5 in double for the 4,000 cells, and 311 and 257 for the 200,000. The passes took 0.57 and 38 in turn with it, once, on the busy Zen 5, at the same rates within 3%.

## Single precision, with two exceptions

Double precision would halve the width of every vector, and double the memory that a tick goes through. Single precision fails in two ways.

- A threshold with a time constant of 1e7 ms loses 1e-8 of itself in a step of 0.1 ms, and so never moves. Such a variable keeps Kahan's remainder in a second array.
  Cells that go 1/128 of their way in a step do without. An ordinary population at 1 ms has no such array, [unless its rates differ or can be set](bugs/own-cells-lost-precision.md).
- After 17 minutes, a float `t` has steps of 0.06 ms. Whatever depends only on `t` and parameters is worked out in double precision.

With both, 500 driven cells over 1 s at 0.1 ms gave every one of Brian2's spikes in the same step: 6,055 of a conductance cell with `rk2`, and 30,619 of a linear one with `exact`.
The guess beforehand was that one in a few thousand would move.

## `exact` is numerical

Brian2 solves linear equations symbolically. Here the matrix exponential is worked out for each distinct cell by scaling and squaring, in the form exp(M h) - 1.
Equal time constants, rotation and singular matrices then need no cases of their own.

## When arrivals are added

Brian2 adds them between the threshold and the reset. The first version always did, which cost every link a tick of reach, and made plastic projections visit each synapse twice.
Now, if neither the reset nor refractoriness touches a variable that receives, the next step adds them at its start. A probe of such a variable uses the fresh sums that
conductances already had, and `set` drops the pending arrivals.

## What the library showed

- E-GLIF clamps its potential in every step, and GLIF resets from the potential before the step. Neither is an equation, so cells got `each_step`.
- Hodgkin-Huxley at the default step of 1 ms would run and be wrong, so cells got `max_step`.
- Exponential Euler takes a conductance at its first value, which overstates a synapse of 0.2 ms by 27% at 0.1 ms. NEST gave 304 spikes at 0.01 ms, and 305 at 0.1 ms.

| `HH_cond_exp` | 0.01 ms | 0.1 ms |
|---|---|---|
| exponential Euler | 306 | 338 |
| **the same with mean conductances** | 304 | 284 |
| `rk4` | 304, each 0.13 to 0.15 ms before NEST's stamp after the peak | not tried |

## An independent check

A model tested the cells as a user. [Three wrong answers](bugs/own-cells-lost-precision.md) came from single precision, and [two from the language](bugs/own-cells-hid-slips.md).

The comparison of `HH_cond_exp` with NEST passed with each of six altered constants, such as `gbar_K` 5% higher. NEST's own solver moves some spikes by 6 ms, so no bound there can be tight.
The cell is now also compared with Brian2 under the same method. All 315 spikes agree, and the six changes move 17 to 248 of them.

A `set` of one parameter of one cell worked out the matrix exponentials of its whole population: 300 to 520 ms for 100,000 `GLIF` cells. Now only the tiles that changed are worked out,
which took 11 to 23 ms on the same loaded machine.

The matrix exponential now also skips the entries that stay zero, with the same digest. 300,000 `GLIF` cells with a drawn `C_m` started in 2.1, 2.3 and 1.6 s before, and in 0.6, 0.9 and 0.7 s after, in turns.
The first start of each, before those, took 9.5 and 3.9 s. What is left: an expression of `t` and a drawn parameter is worked out one cell at a time, which took 20 ms a step for a million cells, against 1 ms with a shared parameter.

## Wrong turns

- The decoder asked every stimulus for a receptor, also currents. Only the tests on real nodes met it.
- `expm1(x)` as `x*exprel(x)` is NaN at minus infinity, which would have silenced a sharp escape rate just when it should fire.
