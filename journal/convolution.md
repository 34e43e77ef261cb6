# Convolution

## The problem

Eight Gabor maps of 7 × 7 have 784 weights. As lists behind a camera of 346 × 260 they took 30 s to start and 2.1 GB of disk, and 640 × 480 was refused. The goal was a start in 3 s.

## Options

Only the chosen one of each row was built.

| Question | Chosen | Others, and why not |
|---|---|---|
| where | a bundle with no table, whose strips are bands. It has the routes, sums, threads, parts, gains and listing of any other | a stage of its own, which would need each of those again |
| how | each spike adds a vector to each of its rows of targets | a dense pass over the image: at 30 million events a second, 59 million vector operations a tick against 3.4 million |
| weights | one unit for each sign, that of a list's largest weights | a list's bands of sizes. A Gabor has entries like cos(π/2), and each band takes another pass over all cells |
| a weight that rounds to 0 | one unit, so that a synapse is exactly an entry that is not 0, and the events are a list's | a mask beside the weights |
| learning | refused | weights for each synapse, which is what a list is. Shared weights that learn would have to be summed across parts |

## Figures

`benchmarks/convolution.py` on an idle Zen 3: medians of three, in ms for a tick of 614,400 sources and 2.4 million cells.

| Million events a second | 0 | 3 | 30 |
|---|---|---|---|
| first kernel, one thread | 1.6 | 4.4 | 20.9 |
| first kernel, 12 threads | 0.22 | 0.50 | 2.4 |

A run started in 0.4 to 1.5 s, with its costs not yet known.

The first kernel worked out every spike's rows and edges anew for each map and sign. The second does that once for each row of sources, and cuts a band into whole rows and two partial ones.
In single runs on a busy Zen 5, that took one thread from 24.7 to 10.8 ms at 30 million events, and from 4.9 to 4.4 at 3 million. It has not been timed on an idle machine.
Runs across an edge were added one weight at a time, and now in masked vectors. In single runs on a busy machine, that took two layers of 256 maps of 8 × 8 from 22 to 10 ms a tick.

## What is left

- At 30 million events a tick has 3.4 million vector adds, or about 3.4 ms at one for each ns. Each sign has its own sums, so half of each vector is zeros.
- The cells themselves take 1.6 ms of one thread, with or without input.
