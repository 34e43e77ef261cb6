# Kernels for synapses that learn

## The problem

`region --plastic` has 545,000 plastic events in a tick, and may take 4 times the static `region`: about 2.7 ns for each update on a Zen 5, settling included, in 4 bytes a synapse.
Static delivery stores nothing, and STDP needs each synapse's target's past.

## The floor

An add is 0.36 ns. A line of the second-level cache for the target's past is about 0.5. Weights are 26,000 scattered lines a tick, at 4 to 10 ns each, or 0.25 for an update, and drawing targets is 0.15.
With a quarter more updates for settling that is about 0.8 ms a tick, beside 0.3 for the rest of `region`: twice the static time.

## Designs

Prototypes of the inner loop (0103401), with adds, targets given and weights in cache, on a busy Zen 5. Best and median of 41 turns, in ns:

| design | best | median | records that are not enough |
|---|---|---|---|
| the adds alone | 0.36 | 0.38 | |
| an index by target, potentiating at once (4 more bytes a synapse) | 8.1 | 8.4 | |
| a bit for each tick and target, one synapse at a time | 20.1 | 21.2 | |
| a record of 16 bytes: a trace and 6 ages, exponentials by polynomial | 2.6 | 3.1 | 0.03% |
| the same with 6 *codes*, which are the exponentials, in 16 bits | 1.4 | 1.7 | 0.03% |
| those by hardware gathers, not loads and a transposition | 4.8 | 5.4 | |
| 4 codes | 1.0 | 1.1 | 1.1% |
| 2 codes | 0.9 | 1.0 | 16% |

A synapse whose record is not enough takes the bits, at 50 to 200 ns in the engine, so 4 codes lose what they gain. The kernel has 6, and skips the last two where no lane needs them.
Codes suit only exponents of 0 and 1 and one dendritic delay, so ages serve the other cases, and `dopamine`.

Settling after 16 `tau_plus` makes a quarter more visits at 4.2 Hz. A flush of all rows every 64 ticks would make nearly four times as many as the spikes do. A longer period passes the codes' 30 octaves.

## What gained

`region --plastic` in `engine_bench`, on a Zen 5 with a load of 35 to 55, where static took 0.53 to 0.6. Wall times of one binary varied by half, so the later rows are profile samples over those of the static kernel in the same process.

| step | result |
|---|---|
| bits for all | 35 to 45 s a second |
| the kernel (1c710a5) | 4.5 |
| a strip's records read in order first; rows located once for all strips; weights fetched in bursts | 3.4 |
| fetching the line under a masked load's unused lanes too | 2.4 |
| adds put off until 8,192 wait, since records push the sums out of the first-level cache | 0 to 4% |
| one loop split in two | nothing under load; kept, since all rules share the second |
| the last two codes under a branch, and 14 fewer instructions | 4 to 6% |
| the next strip's weights, or its records, prefetched during this one | under 2% each; removed |

On an idle Zen 3 the steps after 1c710a5 took it from 4.5 to 5.5 down to 3.8 to 4.6.

Kernels for the other rules, on the busy Zen 5: `dopamine` from 62 to 8, exponents of 0.5 from 135 to 5.7, and dendritic delays of 1 to 3 from 6.1 to 4.5.
`teacher` takes 15 with teachers at 1 Hz, four fifths of it in the scalar path.

## Threads

Slices under a wide window each produce all of its synapses, which cannot be done where producing one changes it. So learning is a stage of pieces of its own, and static delivery is untouched.
Listing and locating a tick's rows needs no target's spike, so it runs beside the tick before: on 7 threads of an idle Zen 3, 1.31 to 1.45 became 1.23 to 1.28. With 1 and 4 threads the ranges overlap.

Seven threads still use about twice the processor time of one. One guess is that neighbouring strips' weights share cache lines, since they lie row by row.
Laying them strip by strip changed nothing on a Zen 5 with a load of 100 (14.1 to 17.1 processor seconds on 7 threads, against 15.2 to 16.9), and was dropped. It has not been timed on an idle machine.

## Bits of a weight

16 bits with random rounding, against a reference in double precision, as the worst of 1,000 synapses in shares of `w_max`:

| inputs | 100 | 1,000 |
|---|---|---|
| additive | 2.1e-4 | 6.1e-4 |
| multiplicative | 1.4e-4 | 1.7e-4 |

Additive weights would pass 1e-3 in a long run, and 24 bits for all would leave little of the 4 bytes for tables and saving. Memory matters only in large projections, so those under 2²² synapses have 26 bits.
Large additive ones had 16 at first, with the drift as a stated limit. They now have 26 too, at 4 bytes and not 2: only rules that forget their errors keep 16.
Codes are exact to 2.4e-4 of a pair's share. They took the worst difference from NEST from 1.2e-6 to 7.1e-5.

## Coincidences

NEST handles a target's spike before an input of the same time, and at a bound the order changes the weight by a whole pair. A delta cell needs the input before its spike is known.
So learning is always a tick late, and such cells get their input from a second pass that writes nothing.

## Wrong guesses

- That a masked load ignores its masked lanes. It waits for their cache line, which was a fifth of the time.
- That adds hide behind vector work in one loop, as in static delivery. Here the records evict their sums.
- That a few percent of synapses can go the scalar way. With dendritic delays of 1 to 3, 2.5% of them more than doubled the time.
- That a lane's result cannot depend on its neighbours when they only add steps that do nothing. Adding 0 turns −0 into 0, and an eligibility's bits are state.
