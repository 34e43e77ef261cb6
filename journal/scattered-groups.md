# Projections between scattered cells

## The problem

A bundle takes one range of sources and one of targets. So `cells.where(type="DNa02")` served sensors and probes, but a projection had to list its synapses over the whole population.

## Options

Only the chosen one of each row was built.

| Question | Chosen | Others, and why not |
|---|---|---|
| sources | a *selection* follows the module's history, with the group's spikes as indices in it. Every rule, kernel and table then sees adjoining sources, and redrawn synapses stay redrawn | rows for the whole span: on paper 2.7 GB of empty tables for 10,000 projections between types of 138,000 cells |
| targets | the rule draws its pairs as if the members were a module, and those are stored in strips of the whole span | a delivery of its own with an add to each member afterwards. Its bands would not be the slices', and no tick could overlap |
| indices | the engine counts targets through the span, and three places translate: two that list synapses, and one that sets weights | the span in the model, with the members beside it. A forgotten place would then give a wrong index, where now it fails a check |
| links and the trial | take the span once a group has over 64 runs | every run, as at first: `check` took 58 s for two interleaved types of 69,000 cells, since nothing could be shrunk. A miniature now samples the members, in 0.7 s |

## Figures

138,000 cells of random types, each with two projections of `fixed_outdegree = 50`, against the same types in slices. Single runs on a busy Zen 5, and so only leads.

| Types | ms for a tick, in slices | scattered | s to build, in slices | scattered |
|---|---|---|---|---|
| 2 | 0.33 | 0.81 | 0.05 | 0.8 |
| 200 | 0.35 | 1.75 | 0.07 | 0.8 |

## What is left

- A modulator's channels are equal runs of slots in the kernels, so scattered targets have only one. The teacher has an entry for each slot, which a level's history could not afford.
- Each different group of sources goes through all of its module's spikes. Sorting them once by type would serve groups that do not overlap.
