# Hedged slices

## The problem

A machine that loses a quarter of its time falls behind, though its copies need only half of its threads. The controller moves them away, but the spells that were left were shorter than a move.

Profiles of 3 s of the full `lab` on 36 Zen 4 machines showed why. A gap between two samples of one compute thread, with no sleep between them, is a stall in the middle of a task:

| machines | stalls in a second | median; 90% | stalled seconds in a second, of seven threads |
|---|---|---|---|
| the six worst, by their host | 450 to 730 | 1.3 to 1.9 ms; 3.6 to 5.8 | 0.85 to 2.0 |
| the median one, by its host | 100 | 0.5 ms; 1.2 | 0.07 |
| the same, by its own tunnel and disk threads | 130 | 0.5 ms; 1.3 | 0.11 |

A stalled thread keeps its slice. Its module can go one tick further, and the modules in a loop with it three. So the stalls of all seven threads add up, on modules that have other threads to spare.

## Options

| | |
|---|---|
| Real-time priority, or trading cores with the stalled thread | [Tried](preempted-tasks.md). Neither reaches a stall by the host |
| Do the whole slice again, into a second copy of the state | Covers the cells too, but every kernel, probe and checkpoint would need to know which copy is which |
| **Do only the sums again** | They are 70% of a tick, and go into memory of the thread's own |

## The design

Any thread may sum a slice's next band. The first to be done claims it with one compare-and-swap, and only then touches the cells. The first thread is not told to stop, so a hedge that was not needed delays nothing.

A loser may wake many ticks later, in the middle of rows that are no longer due. So a step's rows are held by a count, and opening takes another buffer while they are. What else a sum reads changes only in ticks that may not overlap, and those wait for the losers.

Hedges rank after all other tasks, so a node without idle threads makes none.

## Measured

Hedges were switched on and off within runs, on Zen 4 machines. First four regions in short loops, unpaced, on each of 36 machines by itself, where all seven threads are busy:

| time stolen | machines | a tick with hedges, over one without |
|---|---|---|
| under 7% | 26 | 0.98 to 1.02 |
| 7 to 15% | 6 | 0.95 to 1.0 |
| 19 to 25% | 3 | 0.91 to 0.96 |
| 31% | 1 | 0.83 |

Then the full `lab`, which was bound by its network there, in ms a tick with the 95% error of the difference:

| | with | without | error | cores, with over without |
|---|---|---|---|---|
| unpaced, `--stay` | 1.084 | 1.120 | 0.047 | 1.08, of which 3% is the pace |
| unpaced, with a fixed placement | 1.121 | 1.121 | 0.034 | 1.03 |
| paced but late, the same | 1.136 | 1.151 | 0.067 | 1.01 |

So hedges gain on just the machines that make ticks late, but they have shown nothing in the main job yet, and they cost about 3% of its cores.

## Wrong guesses

- That the stalls add up as the profiles suggest, which would have made a bad machine four times slower. With a quarter stolen it took 1.5 times as long as a quiet one, where 1.33 is its share.
- That compute threads which give way at once, at `SCHED_IDLE`, would now pay, since being preempted costs less. Pings between the machines took the same time with that, with a niceness of 15, and with the receiving thread at `SCHED_FIFO`.
  Their medians were 2.2 to 7.9 ms, by machine, so the delay is the host's.
