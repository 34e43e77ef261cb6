# Describing plasticity, and reading what was learnt

Times are from a 32-core machine at a load of 40 to 70, so core-seconds are given where they could be.

## The description

- **One optional field, left out of the bytes when absent.** A run's hash covers its encoded model. A new member written as nil would have changed the hash of every
  stored run, so a struct may now omit its last field.
- **Rules act on magnitudes**, and `w_max` is the bound further from 0 in all of them. NEST has that for `stdp_synapse`, but signed bounds for its dopamine rule. One convention lets
  the engine keep unsigned weights. The other spelling, `w_min = -1, w_max = 0`, is refused with the reason.
- **One number for each parameter of a projection.** Values for each synapse would multiply its memory. For `tsodyks` it leaves one state for each source, which also needs one
  `tau_psc`. PyNN's own example gives each target another, so the backend makes a projection for each value. Six of PyNN's scenarios set `U` by synapse, and stay refused.
- **A level is a sensor's kind**, not a new kind of input, so deadlines, the log, replay and forks needed no change.

## Weights at a tick

Weights are state, and old checkpoints are removed. So most ticks have to be recomputed.

| option | why not, or why |
|---|---|
| a scratch replay on nodes, as `fork` makes | computes every module twice over, writes a run, and starts again for each tick asked for. Not built |
| ask a holder | only its present tick, and work on a machine that keeps time. Not built |
| recompute in the reader's process | chosen. Only modules that learn are computed, with the others' spikes from the record, and the engines can be kept and stepped on |

It drives the nodes' own `Stepper`, so every block's digest is compared with the record. That showed its worth by accident: a half-finished build left the Python module newer than
the program, and the reading was refused where it would have given other weights.

Rows are sorted by source, target and delay, since parts list them in another order than a whole module. That takes 15% of the time for 130 million synapses, and bringing
each weight up to date 21%.

A fork does not use a running module's newest pages, which may be removed while it copies them. For a reading that would have meant recomputing a long live run from its first tick.
So the pages are copied at once, and if they go meanwhile and no tick was named, the next checkpoint is tried.

PyNN's `simple_STDP` reads the weights every ms. The first version connected to the nodes for each reading:

| `get("weight", "array")`, ms | 900 synapses | 90,000 |
|---|---|---|
| a new reader each time | 22 | 32 |
| the reader kept, and caught up | 3.6 | 11 |
| `pyNN.nest` | 12 | 1,200 |

## The trial

The guess was that measured costs need no change for learning. They were wrong twice over. A module was timed in its first few dozen ticks, when no synapse has a past to settle.
For `region --neurons 10000`, in cores more than the static model:

| rule | trial, at once | trial, after 640 ticks | two real runs |
|---|---|---|---|
| `stdp` | 0.04 | 0.15 | 0.13, 0.22 |
| `stdp` with exponents of 0.5 | 0.07 | 0.38 | 0.39, 0.45 |
| `dopamine`, by spikes | 0.15 | 0.34 | 0.42, 0.62 |
| `dopamine`, by a level | 0.17 | 0.46 | 0.46, 0.71 |
| `teacher` | 0.14 | 1.36 | 1.55, 1.32 |

`dopamine` may still come out low. The price is time: the trial of `lab --plastic` takes 63 core-seconds, and that of `lab` 13.

Memory counted the weights in three checkpoints too, which pages have made untrue: 1,120 MB for the full `region`, and now 350, where its node's process peaked at 342 and 379.
