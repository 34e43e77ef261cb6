# Threads that keep their pieces

## The problem

A module that learns kept 4.4 of seven threads busy. A prototype in which each thread had an engine of its own, for a fixed range of targets, took 0.73 to 0.83 of the time.

Slices already stayed with their threads. But learning is done before the slices, in pieces, and a piece went to whichever thread asked first.
A piece covers much the same strips in every tick, so their targets' records and its sums moved to another core nearly every time.

## Options

| Option | |
|---|---|
| An engine for each thread, as in the prototype | Eight parts take 1.34 times the whole's thread time, and checkpoints would depend on the threads. Not built |
| A fixed owner for each piece | One stalled thread would hold up every tick, and ordinary machines stall often. Not built |
| **An owner takes its pieces first, and idle threads take the others' last** | 60 lines, no lock, and no change to the engine. Built |

## What it gains by itself

`region --plastic` through `myelin run` with one copy, in s a second. Commits 1912624 and 197e0c0 took turns on an idle Zen 3 of 32 cores, with equal spike counts.

| | before | after |
|---|---|---|
| seven threads, six runs | 1.99 (1.67 to 2.03) | 1.61 (1.52 to 1.83) |
| three threads, three runs | 2.58 (2.51 to 2.82) | 2.24 (1.88 to 2.41) |
| without learning, seven threads | 0.22 (0.22 to 0.24) | 0.22 (0.21 to 0.24) |

The same comparison on a machine with a load of 50 gave 0.9 to 4.1 for either commit, even on reserved cores at a high priority, and said nothing.

## A wrong guess

I took a node to have the threads that the run's setup gives it. It can have more, and such a thread then claimed pieces past the end. A simulated fork crashed on that.
