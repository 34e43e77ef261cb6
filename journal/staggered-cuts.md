# Staggered cuts

## The problem

The links of 2 ms in `lab` can join seven regions, which no machine of 8 cores holds. So one loop of reach 6 crosses the network, and bounds the pace. The planner gives the two copies the same groups, and so cuts both at the same place.

## The idea

Every copy hears whichever copy of a sender comes first. If A, B and C are in a chain, and one side is cut between A and B and the other between B and C, the slowest loop has two hops across machines in a reach of 12, and not of 6.

## Why it is not built

A throwaway model timed `lab` of seed 11 tick by tick, with hops of 0.6 times their mean plus an exponential rest, and annealed the placement three times. It is on the branch `kernel-streams`. The figures are ms a tick:

| mean hop | | all sound | one machine lost: mean | the worst such |
|---|---|---|---|---|
| 1.3 ms | mirrored | 0.57 to 0.58 | 0.60 | 0.64 to 0.66 |
| | staggered | 0.56 to 0.57 | 0.61 | 0.73 to 0.76 |
| 2.5 ms | mirrored | 0.92 to 0.95 | 0.97 to 0.99 | 1.07 to 1.09 |
| | staggered | 0.85 to 0.93 | 0.95 to 1.02 | 1.23 to 1.36 |

Loops of three links with a reach of 10 or 11 are hardly slacker, and take over. So it gains at most 8% while all is well, and loses 15% or more when a machine turns bad, which is when ticks are late.
