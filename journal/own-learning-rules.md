# Own learning rules

## The problem

Only four rules were built in. Triplet STDP sent from Python acted 140 ms late and kept pace with 10,000 synapses. At 100,000, 7% of ticks were late.
The goals were Brian2's weights, an event at most three times a built-in rule's and a quarter of Brian2 standalone's, and ten million synapses in real time.

## Options

Only the chosen one of each row was built. The others were judged on paper.

| Question | Chosen | Others, and why not |
|---|---|---|
| when `on_post` runs | at the row's next visit, from a ring of the targets' spikes | at once, through an index by target: 8 bytes more a synapse, a miss in main memory for each event, and one more barrier in every step |
| where variables lie | with the source or the target, if they follow from it alone | all with the synapse, as in Brian2: 40 bytes for the triplet rule in place of 8. By source and delay: checkpoints of 100 MB on the tick path |
| time between spikes | tables of the exact solution, by age | an `exp` for each variable and event. Stepping all targets' traces in every step costs as much as the cells do |
| the interface to the engine | a second kind of projection | a fifth `PlasticityRule`, which gets one subrow at a time with whole-number weights. Sparse rows would leave the interpreter's vectors empty |
| weights | doubles, summed in the bands of set weights | whole numbers of `w_max`, which need a bound and a sign that Brian2's rules do not declare |
| a pair in one step | `on_pre` first, as in Brian2 | the built-in rules' order, with which no Brian2 script would give its weights |
| a modulator in an equation | one integral for each channel and rate | replaying each of its spikes for each synapse, and they may come in every step |

A source's variable that does not begin at rest has decayed for longer when a spike gets to the rows with longer delays. So with several delays it is kept by each synapse.

## Speed

`engine_bench` on `region --plastic --neurons 50000`, on one thread of an Ice Lake with a load of 35 to 75 on 32 virtual cores. One binary's times varied by half, so these are single runs, and only leads.
They are ns for each event of the whole model, static ones included.

| | `additive` | `own-additive` | `own-triplet` | `dopamine` | `own-dopamine` |
|---|---|---|---|---|---|
| strips of 50,000, with one ring of spikes | 8.0 | 21 | 26 | 9.9 | 36 |
| strips of 12,500, a ring for each, fetched in order first | 9.2 | 22 | 36 | 11.6 | 48 |
| and no store's address follows from a gathered value | 7.0, 8.7 | 12, 19 | 25, 26 | | 33 |

- The interpreter is a tenth of the time. The rest gathers records and spikes, and adds to the sums.
- Narrow strips halved the share of the adds, from 22% to 11%, but the whole got no faster. That step had also dropped the prefetches, and the loops that pick the lanes with a missed spike then took one miss after another.
  Their stores' addresses followed from the loads. It looks as if this processor lets no load pass such a store. Gathering first, and picking in vectors, mended it, and finding eight addresses at a time took the adds to 5%.
- A wrong guess: that a loop without branches overlaps its misses.

With 20,000 neurons, `benchmarks/compare_speed.py --rule own-triplet` gave 1.88 s for a simulated second (1.67 to 2.17), and Brian2 standalone 49 s with event-driven traces in single precision.
With one trace for each neuron, which leaves out the delays, Brian2's additive rule took 6.2 s. That was on the same busy machine.

Real time was not shown there. With 10.4 million triplet synapses, four threads and a load of 65, two paced runs of 10 s took 15 and 21 s.

## On a quiet machine

An idle Zen 3 with AVX2, as medians of three. The first two rows are `engine_bench` with 50,000 neurons, in turn, and the last two real runs of `benchmarks/learning_rules.py`. All are seconds for a simulated second.

| | `additive` | `own-additive` | `own-triplet` | `dopamine` | `own-dopamine` |
|---|---|---|---|---|---|
| as above | 0.97 | 2.33 | 2.60 | 1.33 | 4.03 |
| records with only what `on_pre` reads, read in vectors; one band's adds in a tight loop; `clip` in two instructions | | 2.01 | 2.13 | | 3.70 |
| and a round's ages gathered once | 0.94 | 1.91 | 2.20 | 1.30 | 3.68 |
| over the built-in rule, where the goal is 3 | | 2.0 | 2.3 | | 2.8 |

The changes of the second row were timed only together, and the third gained nothing that shows. Batches of 512 were 3 to 5% slower on Ice Lake. No bit changed.
Those ratios are of whole ticks. Without the static quarter of a second that all share, by estimate, they are 2.4, 2.8 and **3.2**.

Brian2 standalone took 16.7 s (16.5 to 18.4) for the triplet rule with 20,000 neurons, so an event takes a twentieth of its time, where the goal was a quarter.
With 16,000 neurons and 10.4 million triplet synapses, three paced runs of 20 s on four threads had no late tick.

## Two wrong answers

A tester found both. The comparison with Brian2 had missed them.

- `49 % 49` was 49, and `3 / 10 <= 0.3` false, since a division by a constant was compiled as a product with its reciprocal. That is gone.
  Keeping it wherever no floor or comparison follows would not do: a quotient may be stored, and compared at a later spike. What the divisions cost was not timed.
  The differential equations of own cells had the same flaw. From numerics 4 they divide under a floor or a comparison, and keep the product elsewhere: a slope is only ever added up, and the product is as near as its other roundings.
- `sin(2*pi*40*t/1000)` was 0.035 off after an hour, and failed the run after 66 minutes. A cell's `t` is one number for all, whose sine is taken in double precision.
  A rule's differs between lanes, so it met the interpreter's sine of a float. A rule now takes whole turns off each angle first. Doing that in the interpreter would have changed the bits of own cells.

## What comes next

1. A modulated rule is the dearest. Each round gathers and scatters three values for each synapse.
2. `on_pre` cannot have local names, as Brian2's may. Only `w` can be read or set. PyNN takes no own rule.
3. Targets' variables are brought up to date by one thread, though the strips are independent.
