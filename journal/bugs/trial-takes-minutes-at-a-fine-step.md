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
