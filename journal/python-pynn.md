# PyNN on a model that cannot change

PyNN scripts build a network step by step, look at it, run a little, change it and run on. A run here has one fixed model.

## Rules or lists

Brunel's network (12,500 cells, 15.6 M synapses, 1 s, two threads a node, on a busy 32-core machine), once each:

| Connector | Building | `run(1000)` | Rate |
|---|---|---|---|
| `FixedNumberPreConnector(with_replacement=True)`: a native rule | 0.06 s | 1.3 s | 36.0 Hz |
| the same without replacement: listed by PyNN | 6.3 s | 44 s | 36.1 Hz |

The second is PyNN's default, and it was tempting to map it to the rule too. But it promises no repeated pair, and PyNN's own
scenarios check that, so it stays a list.

The listed case first hung for ever. The command queued a second copy of the 203 MB setup when half of the first had left, the
connection took that for a peer that does not keep up, and both copies were lost. A setup is now repeated only on an idle connection.

Native draws come from a seed, not from the script's generator. At first the `seed` attribute of the first seeded generator was mixed into the
model's seed. That gave unseeded and reused generators one network for all trials, and leaving a projection out rewired the later ones.
`pynn-shared-code.md` has what replaced it.

## Values for each neuron

`initialize(v=RandomDistribution(...))` and `i_offset=[...]` are in most scripts. One population for each neuron would have broken
slices, and native distributions would have left `get()` and the sample at 0 ms unknown. The model file gained `{ values = [...] }`.

## Poisson sources

The engine's sources fire at most once a tick. At 800 Hz that is a fifth of the variance, and the usual 20 kHz background is
impossible. A source that only feeds each target its own train is the same thing as a stimulus, which draws counts, so it becomes one.
Others warn, or are refused.

## Changes between runs

This was the first design. [pynn-loop.md](pynn-loop.md) has what replaced it.

Runs are deterministic, so a changed current or spike list is written into a new model with its time, and that is run from 0.
The cost is quadratic in the number of changes. Without a change the run is resumed, for 0.4 to 0.7 s a call. Deferring `run()` until data
is asked for would be faster still, but would move errors and timings away from the call that caused them.

`reset()` has to keep the synapses and renew the noise, and one seed decides both. Noise is drawn by tick, so each segment starts
at a later `--first-tick`.
