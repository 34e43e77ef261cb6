# Two cases in which `check` disagreed with a run

## A `lab` that kept time was called infeasible

On 30 machines with round trips of 1.2 to 15 ms, `lab` had 0.03% of its ticks late and replayed at 0.73. That survey was not kept, so I made up three like it:
a median of 3 ms, a lognormal spread of 0.5, and 1.3 cores for a region.

| | pace | tightest loop | fullest node | allowed |
|---|---|---|---|---|
| before | 0.78 to 0.81 | **1.01 to 1.11** | 0.84 to 0.87 | 0.86 to 0.87 |
| after | the same | 0.60 to 0.63 | the same | the same |

The pace was already that of the first side, but loops and paths were sought on both. The second side has the worse half of the machines, and no search looks at its loops,
since it hears the first side too. Both are now judged on the first side. The second still counts for its work.

My wrong guess was the allowance for stolen time. With the better machines on the first side, it took only 0.03 off.

## The multi-area model had 13 times its spikes

Its miniature has 2.65% of the neurons. I took it to fire too much all along. In fact it fires at the right 2.6 Hz until a chance volley ignites it, as in 6 of 11 seeds within 400 ticks;
two more were rising at the end. A scale of 2.6% in place of 2.65% stayed calm.

| option | result |
|---|---|
| try again with another seed | not built: half of the attempts would fail, at 5 s each |
| spread excitation onto excitatory cells over 20 ms, wherever a quarter of the sources are shared | no ignition in 4 seeds, but the rate crept up to 3.5 to 4.1 Hz |
| spread excitation between modules over 30 ms | 2.5 Hz. It does nothing for the same brain written as one module |
| **the same between circuits**, which are sets of cells that inhibition joins | 10.3 to 10.5 million spikes a second in 4 seeds, and in 2 as one module. A run has 11.0 |

The spikes and events of `lab`, `mammal` and `cerebellar` stay within 1% of their runs'. The price is that a real cascade between circuits, as in that model's metastable state,
is missed: it is costed as the ground state.

A shorter spread does not bring it back. These are the miniature's spikes over 1.5 s, in millions a second at full size, where runs have 11 and 46:

| Spread, ms | none | 8 | 15 | 30 |
|---|---|---|---|---|
| ground state | ignites, and stays at 110 | ignites, and stays at 125 | 10 | 10 |
| metastable state | 8 to 26 | 9, with one burst of 45 | 9 | 10 |

So the miniature ignites in the wrong one of the two. Only the whole model shows that state, and a run corrects its costs by what it measures.
