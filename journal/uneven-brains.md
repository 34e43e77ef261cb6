# Placing and cutting uneven brains on the sliced tick path

## The problem

With [slices](slices.md), `lab` kept time on 35 nodes of 7 threads, and no uneven brain did. Seconds for a simulated second, one run each, two copies:

| | whole | `--split auto` | messages a tick | a copy's cores | largest module | its step, whole | all work spread evenly |
|---|---|---|---|---|---|---|---|
| `mammal` | 1.37 | 1.31 | 214, 258 | 54 | 13 cores | 1.8 ms | 0.45 ms |
| `cerebellar` | 2.00 | 1.71 | 203, 309 | 64 | 14 | 2.0 | 0.54 |
| `sleep` | 3.33 | 3.07 | 453, 1,096 | 100 | 60 at its peak | 3.1, as a mean over phases | 0.84, and 1.4 at the peak |

The last four columns are a trial's, scaled to about the cores of those runs. The runs' placements showed why cuts gained so little:

- Each module was cut by its own figures. `mammal`'s `entorhinal0` was cut for a step of 0.79 ms, and the loop between its parts then held the run back most often.
- The serial share was found by timing a fork and join. On a busy machine it came out as 0.2 to 0.5 for modules whose stages give 0.02 to 0.2.
- Once nodes were over two thirds full, the odd one of 35 was used too, which broke the mirror and put bad machines into every loop.

## Parts

| option | |
|---|---|
| add a price for outer messages to the cutter | it cannot know which parts share a node, or how full that is. Not built |
| **place each of up to seven choices, and compare their paces by phase** | one model of time for `check`, placement and cuts; five thresholds went. 0.3 to 0.9 s in all, side by side. Built |

A choice is placed only if its lower bound is a tenth under the last one's. The planner's own paces, on made-up nodes like the measured ones; **none of these is a run**:

| | whole | by parts | chosen |
|---|---|---|---|
| `mammal` | 1.92 | 51: 1.17, 52: 1.01 | `visual7` in 3 |
| `cerebellar` | 2.04 | 49: 1.24, 50: 1.10, 55: 0.96 | `zone4` in 4, and four small zones in 2 |
| `sleep` | 3.82 | 47: 3.61, 49: 3.23, 52: 3.05, 58: 2.77 | six modules; 556 messages with the mirror |

The first two end at the loop between parts, which has 2 ms for a hop of about 1.7. The small zones are cut since one slice has half of their work.

For `sleep` in 58 parts, the bound is 1.18. Tried against that gap:

| | pace |
|---|---|
| keep the mirror, on 34 nodes | 2.77 to 2.53. Kept |
| also scale each phase to its own floor before the search | 2.50, 2.58 |
| also take a node's load as a 2-, 4- or 8-norm over phases, and not the largest | 2.50, 2.45, 2.42 |

I expected the largest phase to be the wrong aim for a run that is behind anyway. It costs 4% at most, so neither went in.

Letting a burst that cannot be ridden keep no extra nodes in use gave `burst` 30 nodes in place of 28, and was dropped.

## The model of hops

| | was | is | from |
|---|---|---|---|
| whose pace | the worse side's | the first side's | unpaced `lab` took 0.78 to 0.82 on the slower set, and `tight` 1.17 to 1.31. The first side gave 0.83 and 1.25, the worse 0.90 and 1.35 |
| messages of `k` senders with a batch of `b` | `1 / b` | `1 / (b − 1 + 1/k)` | `tight` sent 417 and 508. The old count was 244 and 318, the new 326 and 397 |
| a hop's wait for each | 0.035 ms | 0.045 | round trips rose by 0.08 ms for each message of a node, and the count is low |
| weight of the p90 | 0.5 | 0.25 | those round trips extrapolate to 2.1 ms without messages, where the ping was 1.7 and its p90 3.3 |
| cores for a message's end, and for a node | 0.04, 0.03 | 0.015, 0.2 | runs used 9 to 19 cores beyond their thread time, which followed the nodes more than the messages |

`check` against three small local runs on an overloaded machine: 2.73 cores for 2.20, 6.16 for 6.52, 4.93 for 4.75. The factor of 1.2 over the engine's time stays:
a region took 1.0 ms in the survey and 1.2 in a run.

## One yardstick

`lab` got 20 to 30 machines on one set, since a half-second probe of the command's machine, taken after the trial, scaled all costs. In yardstick steps that were timed
beside the modules, three trials at loads of 30 to 45 gave 365,000, 358,000 and 361,000 for 38.0, 36.0 and 34.9 cores. The planner gives 24, 26 and 28 machines for 45, 48 and 52 cores.

## The first start

Building the modules is most of a trial: 2.6 of 4.4 s for `lab`, and 7.1 of 9.7 for `mammal`. `sleep` also follows its rates for the full 20 s. Neither was changed.

## Tests that changed with the model

- `DoesNotCrowdTheBestNodesForTightLoops` has a slower network, since its first side kept time on the old one.
- `ManyTightLoopsAreSlowerThanOne` compares each pace with its own tightest loop, since eight senders now send more than one.
- A split module's tick in `splitting_test` follows the new wait, and its rare burst has a share of the ticks.
