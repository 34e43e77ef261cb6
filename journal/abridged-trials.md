# A first tick within seconds

With unknown costs the first tick took 5 to 19 s, and with known ones under 2.1. Most of a trial was building each module in turn, which kept fewer than two of its eight threads busy on a crowded machine.
A trial needs only nine timed ticks of each.

| option | |
|---|---|
| start on a guess, and move modules later | not built: parts cannot be changed in a run |
| time on the cluster's nodes | not built: `check` needs the local trial anyway |
| four modules stand for their like | `lab`: 10.1 to 3.3 core-seconds, with a total within 1%. It does nothing for uneven brains |
| thin every large module to the same work | `mammal`: 33 to 10. The five largest modules of three brains came out at 0.65 to 1.35 of their cost |
| **thin by the square root of the work**, and allow for the size | 0.77 to 1.14, and the totals 0.97 to 1.01 |
| time side by side | needed a new way to count memory, since modules share pages: it is what each gives back |

What a thinned module got wrong at first:

- With few bands it cannot be sliced evenly, and it looks its spikes up in one piece. Up to 0.57 of it seemed serial, where the whole has 0.01. Both stages are now scaled.
- Tables grow with sources times strips, so its memory was up to 38% low. With a power of 0.15 it is up to 25% low, and three times too high for small cerebellar zones. That power, and 0.04 for time, were fitted to these three brains.

A cold `check` for 30 nodes, on 8 cores of a quiet machine, three times each at da6d3f5d:

| s | cold | warm |
|---|---|---|
| `lab` before | 5.5 to 5.6 | 0.6 to 0.7 |
| `lab` | 1.5 | 0.4 |
| `mammal` | 2.7 to 2.8 | 0.3 to 0.4 |
| `cerebellar` | 2.1 to 2.2 | 0.1 |
| `sleep` | 6.5 to 7.1 | 0.2 to 0.3 |

The warm gain is from finding each sender's step once, and not for each of its links.

**`sleep` misses.** No two of its stretches are alike, so its miniature runs for 8,550 ticks. I guessed that a third of the neurons would take a third of the time, but most of it goes on 1,137 projections with a few spikes each.
Its modules now do three ticks in a row. Following only some of its waves would be quicker, but could miss a late burst.
At c124b913 it took 5.6 to 6.3 s, `lab` 1.4 to 1.5, `mammal` 2.3 to 2.7 and `cerebellar` 1.7 to 1.9.

## Spans, and modules that learn

A miniature's threads meet every three ticks, and it kept fewer than two of eight busy. A long one now runs as up to four spans side by side. On 8 contended cores a cold `check` of `sleep` fell from 11.4 to 7.7 s, and its total cost went from 57.1 to 55.3 cores.
After 300 ticks a later span still fires 10% more than the one before, perhaps since its cells have not yet adapted. Activity that outlasts its cause would be missed altogether, so spans that disagree are run again as one.

A module that learns spends as long on its 640 untimed ticks as on being built, so it is now thinned three times as much. `lab --plastic` fell from 6.4 to 3.5 s, and from 58.2 to 53.5 cores, while its static modules moved by 7% too.

First ticks with unknown costs, in s, on 39 Zen 5 machines, one run each. The goal is 5.

| | `lab` | `tight` | `mammal` | `cerebellar` | `lab --plastic` | `sleep` |
|---|---|---|---|---|---|---|
| 7f0c310 | 4.7 | | 10.6 | 7.8 | | |
| about c7e59b05 | 2.6 | 2.7 | 2.9 | 3.5 | 4.3 | **5.7** |
