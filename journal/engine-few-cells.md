# A few cells with most of a module's work

## The problem

The 4,581 Purkinje cells of the largest cerebellar zone are over half of its work. They lay in one strip, so halving them gave each part [three quarters of it](modules-in-parts.md), and once
`probability` was [redrawn](engine-redrawn-probability.md), all of it. Their ring of sums also began a subrow for each of six delays.

## The design

A projection from at least eight times as many sources as targets, with uniform delays, has one subrow for each spike. Delay and target together are a place in one array of sums, so the adding loops are unchanged.
The array is moved down in every step, where a ring would wrap: that needs no arithmetic for each event, and the sums had to be fetched anyway. Events are counted at the first delay, since counting them by delay would cost a comparison for each.

Those subrows are six times as long, so they can afford narrower strips, down to a sixteenth of a band. A part keeps only its own. Strips of a power of two would need no padding, but would lie across bands, and so make wide windows.

The zone's parts in ms a tick, taking turns on one thread. The rows ran side by side on other cores, so compare each with its own first part, the granule and Golgi cells.

| strips are halved while a subrow has | whole | by layers | with a third of the Purkinje cells beside the stellate cells |
|---|---|---|---|
| never | 5.45 | 1.75, 0.74, 3.03 | 1.79, 3.74, 3.01 |
| 192 | 4.25 | 1.46, 0.59, 2.28 | 1.46, 2.16, 1.99 |
| **96** | 4.38 | 1.52, 0.60, 2.34 | 1.50, 1.54, 1.48 |

I had expected narrow strips to cost the whole zone something. They do not, probably because their sums fit the first-level cache and they have less padding.

## Not built

- **Sifting in each part.** It shares only the adding, so on paper a half would take 0.83.
- **Anything against the loop between a cortical area's parts.** Every layer hears every other after 1 ms, so no cut avoids it. [Summing early](stages-of-a-large-module.md) what does not depend on the last frame is still the only cure in sight.
