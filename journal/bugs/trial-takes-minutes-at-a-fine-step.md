# The trial took minutes at a fine step

`check` of the multi-area model took 312 s. The trial's bound was 10¹¹ events, which is a minute only at 0.6 ns each. At 0.1 ms a spike's synapses are spread
over hundreds of delays, and an event took about 3 ns. Nothing bounded the time of a static module, so dear cells could do the same.

| Tried, one run each on a busy 32-core machine | s | cores that it gave |
|---|---|---|
| as it was, held to four cores | 312 | 2,423 |
| give a module up once its ticks promise to overrun its share of 40 s, and try a smaller one | 132 | 2,105 |
| also begin each module as small as the one before, if the bound on events applies to it | 77% done after 89 | |
| in place of that, count an event at a fine step as 16 from the start | 52 | 2,160 |

The second and the last are kept. With the second alone, much of the time went into building modules that were then given up. As one module the model takes 67 s.
Such a miniature has fewer sources as well as fewer targets, so that a spike keeps its synapses. The rates are as wrong as before: see `steps-outside-the-engine.md`.

## Modules that learn

Those still used up their whole 40 s, after the miniature's 20. They were thinned for their timed ticks alone, though 640 more came first, and nothing counted that a spike looks up a row for each of its delays.
Both now count, and sources that fire fast get a shorter past. On a busy machine, with three or four checks at once:

| At 0.1 ms | s before | after |
|---|---|---|
| plastic `region` with 400 delays | 44 | 26 |
| with 2,500 delays | 91 | 54 |
| 20,000 sources at 1,000 Hz, with 1,000 delays | 67 | 31 |

The last two rows had four cores before and eight after, and used as much processor time as before: 50 and 53 s, and 32 and 30 s. So only the first is a shown gain, from 70 s of processor time to 24. Its cost came out as 69 cores in place of 94.
