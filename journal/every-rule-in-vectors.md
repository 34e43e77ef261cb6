# Every rule in vectors

## The problem

Numerics 2 had put additive STDP and `dopamine` on a scalar path in double precision, at 55 to 80 ns for an event where a multiplicative one took 3.5. `teacher`, targets that fire fast, signed amplitudes and
drawn Tsodyks parameters used that path too. The floor is 0.9 to 1.5 ns: a weight read and written, a scattered load of 16 bytes and a scattered add, with a quarter more visits for settling.

## Method

The machine was a Zen 5 with a load of 40 to 110 on 32 virtual cores, where one binary's times varied by half. So each variant ran in a process of its own, and they took turns of 16 ticks on one core.
Figures are medians of a thread's time for a tick of `region --plastic`, over 7 to 40 turns. Repeated ratios agreed within about 0.05. Every variant had the digest of 7f0c310.

## Arithmetic

| Option | Judgement |
|---|---|
| new arithmetic, with decays from two tables of 16 in registers | a prototype took 3.4 ns for an event. AVX2 has no such permutes, and stored runs would stay slow |
| closed forms for a fast target's many pairs | other bits, and only for exponents of 0. Not built |
| **the scalar loop's own operations in each lane, with its tables** | about 7 to 8 ns. No bit changes, so either path may take any synapse, and each tests the other |

A target's spikes are 16-bit times, newest first. Four lie beside its trace, and further layers of eight appear when some target needs them. A tile of up to 128 synapses goes through them in rounds, oldest first.
For `dopamine` a table of each tick's next turn replaced a binary search, which a vector cannot do. The teacher's rule uses the same lists for the teachers, and lists a row's inputs once.

| Step, for additive STDP | Over the row before |
|---|---|
| rounds, with stored targets in strips of 50,000 | 0.11 |
| loads in place of the gather instruction | 0.88, but 1.09 for `dopamine` in one series |
| the first lines of 64 subrows fetched together | 0.90 |
| adding at once, with no queue of events | 1.07; kept for the other rules' sake |
| listing a round's busy vectors without a branch, and unrolled adds | 0.93, and 0.89 for `dopamine` |
| strips of 25,000 | 1.15; used only where threads need them |

## The multiplicative rule

The aim was 0.75 of the time, from a prototype with stored targets. It was missed.

| Design | Over 7f0c310 |
|---|---|
| one fused loop over a subrow | 1.09 |
| with weights fetched past the caches, or in bursts | 1.07, 1.13 |
| 16 vectors through four short loops | 1.00 |
| in strips of 25,000, or of 12,500 | 1.03, 1.15 |
| prefetching each record, each sum, or both | 1.07, 1.04, 1.10 |
| **four loops, and adds straight from the block** | 0.93 to 0.99; 0.91 with AVX2 |
| those adds within the loop that loads records, or the one that rounds | 1% and 3% less, which is within the noise |
| blocks of 8 or 48 vectors, fetching twice as far ahead, or copying records untransposed | 0.97, 0.96, 0.99 and 1.03, where the chosen one had 0.97 |

The fused loop's instructions wait for their records in the processor's queues, and the next vector's loads cannot start. In the chosen design a fifth of the time loads records and a seventh adds,
both from beyond the first-level cache. The rule takes an eighth, rounding 7%, finding and fetching the weights a tenth, and leftovers 5%.
What could still gain much is a record that holds its target's sum too. It would have room for four spikes, and could be only one thread's.

Stored targets raise the memory from 558 to 793 MB. Without them strips cannot be joined, and every rule would draw its targets at each visit.
Other models, over 7f0c310: `tsodyks` 0.82, 20,000 neurons 0.6, targets at 30 to 100 Hz 0.16, dendritic delays 1.0, and exponents of 0.5 about 1.05.
A fan-out of 30 over 20 delays takes 1.3, since its vectors hold one synapse where the old kernel copied them together.

## Threads

On seven threads of an idle Zen 3, 41173925 took 0.70, 0.89 and 0.80 of the time of 7f0c310, where the aim was 0.55. On one it took 0.77, 1.07 and 0.88. That includes threads owning their pieces.
Targets' records are still brought up to date by one thread, and sums still cross from the learning pieces to the slices.
No quiet machine timed the changes one by one, so they rest on reasons:

- A thread keeps its sums from one piece to the next, so pieces can be half as large with fewer sums to join.
- Strips are joined only as far as leaves one for each thread.
- Sources' spikes are taken in beside the learning, and no longer before it.
- Learning's pieces are mixed among delivery's, or the first threads would own all of them.
- Weights are fetched with `prefetchw`, since a subrow shares its first and last lines with other threads' strips.

## Wrong guesses

- That copying subrows together was the old kernel's main waste. It kept the records and sums of a narrow strip in cache, which was worth as much.
- That `__builtin_prefetch(p, 1)` asks to write. Without a flag for the processor it is a plain prefetch.

## In real runs, against 0.2.0

These are runs of `benchmarks/learning_rules.py` at 80e65ec9 on a quiet Zen 3 with AVX2, in seconds for a simulated second. Each is the median and range of three in turn with release 0.2.0, of which `dopamine` and `teacher` have two.

| `--rules` | Neurons | Threads | Now | 0.2.0 | Ratio | Goal | Memory, MB |
|---|---|---|---|---|---|---|---|
| `multiplicative` | 200,000 | 1 | 3.11 (3.11 to 3.23) | 4.19 (4.02 to 4.67) | 0.74 | 0.75 | 850 |
| | 200,000 | 7 | 0.79 (0.71 to 0.83) | 1.32 (1.16 to 1.43) | 0.60 | 0.55, **missed** | 870 |
| `additive` | 50,000 | 1 | 0.94 (0.92 to 0.95) | 6.96 (6.74 to 7.03) | 0.13 | 0.10, **missed** | 230 |
| `dopamine` | 50,000 | 1 | 1.27 (1.22 to 1.29) | 9.76 (9.20 to 10.3) | 0.13 | 0.12, **missed** | 490 |
| `teacher` | 50,000 | 1 | 0.88 (0.86 to 0.90) | 2.24 (2.23 to 2.24) | 0.39 | 0.4 | 230 |

On a busy Zen 5 that was limited to AVX2, the engine alone on one thread had ratios of 0.79, 0.06, 0.07 and 0.29 for those four rules.
Dendritic delays of 1 to 3 take about twice as long as the first row, and exponents of 0.5 three to four times.
Multiplicative synapses so sparse that a row has one or two take 1.3 times as long as in 0.2.0.
