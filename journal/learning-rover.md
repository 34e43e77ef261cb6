# A rover that learns

## The problem

The demo had to begin by hitting walls, learn within minutes from the `dopamine` rule, and do so on any seed. It must not pass by standing still or turning on the spot, and nothing in the brain may
know left from right before it has learnt.

Each figure is from the engine and the rover's body stepped in one process, with the wheels 32 ticks behind as in lock-step. *Squares* counts the arena's 60 square metres that the last minute visits.

## The signal

Published rovers of this kind give the two motors opposite levels of dopamine, from a continuous error. The distance to the nearest wall would be such an error, but it is the steering law itself, handed over as a teacher.
So the level comes from a bumper, only while the rover pushes against something, and says only on which side. When collisions stop, so does learning.

## What was tried

| design | collisions in the first and last minute | what went wrong |
|---|---|---|
| Poisson rays, plastic excitation beside equal fixed inhibition, levels of +1 and −1 | 2 to 5, then 0 | The first collision taught every ray to turn one way, and the rover circled in 4 to 11 squares for good |
| rays that fire only near a surface, and slower learning | 7 to 10, then 3 to 9 | Corners: their two walls undo each other's lessons |
| and wheels that inhibit each other, the best of 90 | 7, then 1 on its 5 seeds | With 20 fresh seeds and a single inhibitory projection in its place, 7 and then 4. A little more inhibition, and one wheel won before anything was learnt: no collisions, in 2 to 6 squares |
| **one inhibitory projection, levels of +0.25 and −1, wheels that run past top speed** | 14, then 1 | |

I had expected to need the wheels' competition, which the wired demo cannot do without. A search over eight parameters kept it small, and taking it out altogether was better still: 0.5 collisions in the fourth minute against 2.0, on 20 seeds.

The unequal levels are what mends corners: both wheels' brakes grow there, so the rover slows, and noise turns it. On 25 seeds of four minutes:

| reward, for a punishment of −1 | first minute | last | |
|---|---|---|---|
| 1 | 18 | 6.3 | |
| **0.25** | 14 | 1.0 | 102 m or more, 24 squares or more |
| 0 | 13 | 0.9 | one rover stopped for good, and another kept to 5 squares |

The wheels fire at 45 Hz, and top speed is at 40. So the first few lessons change nothing, which gives the curve a beginning. `A_minus` is 0, since rates and not the order of spikes carry the lesson.

## On fresh seeds

50 seeds of five minutes, none of them used in the search:

| | first minute | fifth | none in the fifth | the worst fifth | least squares |
|---|---|---|---|---|---|
| learning | 14.5 | 0.8 | 34 seeds | 9 | 23 |
| wheels 1 tick behind, nearer to a paced run | 13.4 | 0.4 | 41 | 6 | 14 |
| reward cut | 27.5 | 27.9 | 0 | 31 | 37 |

A learner drives 104 to 114 m in that minute, and the blind rover 92 to 98. A third more `A_plus` gained little, and stalled one rover of 100. Four minutes left 1.2 collisions, so the demo takes five.
The test pools its seeds for the comparison of first and last, since one late corner can cost a seed several collisions.
