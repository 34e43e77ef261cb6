# Freezing, scaling and setting a projection

Four of thirty surveyed models change weights from outside: Vogels' network switches learning on, Diehl and Cook normalise between trials, FORCE rewrites signed decoders, and NEST's Pong sets static weights each turn.
The engine made all of this awkward. A static projection keeps no weights, a plastic one puts its changes off until a row's next spike, and a part knows only its own synapses.
The options below were weighed on paper, and their sizes are arithmetic. Only the chosen ones were built, and none was timed.

## Static projections

| Option | Against it |
|---|---|
| a key in the model that keeps a weight for each synapse | a fork or a PyNN script cannot know in advance. Without the key, every model with interventions would pay 4 bytes a synapse and change its bits |
| deliver the difference between new and old weights | floats do not cancel, so a weight of 0 would leak |
| rebuild the bundles as a list | a list's units depend on all of its weights, which no part has |
| **for `scale`, a gain on the bundle** | one more pass over the sums, since the bundle leaves its channel |
| **for `weights`, a list of floats, made at the first call** | 20 bytes a synapse, so it is limited to 2²⁴ |

One mechanism would have been simpler, but scaling a region's 200 million redrawn synapses would then take 4 GB. The list needs no units: each slice adds to its own targets in a fixed order, so any split gives the same bits, and a weight may change its sign.
The bundles go on beside the list with a gain of 0. That keeps their queues and the count of events right, and wastes their time.

Most cells add their input a step late. So a gain and a list each keep their earlier values for one step, and a spike that arrived before the change has the old weight in every kind of cell.

## Plastic projections

Keeping a log of changes for each row to catch up on would avoid a long tick, but every kernel would have to know of it. Instead the change settles every row, between the pass that learns from the last step's inputs and the one that previews this step's.
Later stretches are cut at that point. Kernels are untouched, a frozen projection uses the one that only scales, and a synapse's fate still follows from its own value, so pages work as they are.

With a dendritic delay, an input has passed its synapse long before it is taken in. Cutting by the time of arrival would lose no pair, but frozen weights would then differ from those read at the same tick, and reading, normalising and setting would count some pairs twice.
So the cut is where a reader sees it. At first that [lost the pairs](bugs/a-change-loses-pairs-in-the-dendrite.md) whose spikes both passed the synapse within one delay before the change.

## Naming synapses

An index into the whole list would take 4 bytes a weight, but a part cannot count other parts' synapses. So the log has keys of source, target and rank among twins, at 12 bytes, and Python works them out.

## What failed

- `dopamine` settles to the start of a step, and takes that step's pair with it. The first version put that pair back only for axonal delays. Changes every 3 ticks showed an error of 0.014 `w_max` with dendritic ones.
- A scaled bundle looked up its lag by its new channel's number in the old table. Comparing a split module with a whole one found it.
