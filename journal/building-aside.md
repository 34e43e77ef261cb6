# Why a failure made ticks late 750 ms after it

## The problem

I repeated the manual's local failover table to refresh one cell of it. With two copies, a killed or paused node now made ticks 9 to 25 ms late, where the table had at most 4.5.
4aea530 did the same, so the table had been stale for a while. At full size it had not shown: a failed machine there has two modules, and each substitute has seven threads.

I suspected the take-over of the input log. But the late ticks began at 5,810, and the fault was at 5,020: they came when the substitutes were named.
Recomputing already gave way to live ticks. Building a module did not: its rank was 0, the most urgent of all, and so each substitute built ten modules before it stepped any.
Both copies of a module were often on substitutes, so the twin hid nothing. The simulation gives a build the time of any other job, and could not show it.

## Options

Worst lateness in ms, in single runs on a shared machine. *Stored* is `lab` at 4,000 neurons with `probability` in place of the recurrent `fixed_outdegree`, whose synapses are drawn when the module is built.

| | `lab`, 4 nodes of 1 thread | stored, 4 of 3 | stored, 3 of 4 | stored, 8 of 1 |
|---|---|---|---|---|
| builds first | 9 to 25, in 6 runs | | | |
| builds and loads last (4843ecf) | -1.9 to 2.5, in 6 | 18, 23, 41, 56 | 27, 53, 77, 115 | 46, 97, 153, 191 |
| **builds on a second pool at niceness 10** (d195861) | | -2.2, -1.0 | -0.3, 11.9 | -3.9, -3.2 |

A rank is not enough, since a job that has begun keeps its thread. Not built:

- One build at a time leaves the other threads free, but does nothing for a node with one.
- Running waiting jobs from within a build's loops needs a pool that can be re-entered, and misses a build's serial parts.
- An idle scheduling class could starve a build for good on a crowded machine. Niceness 10 leaves it a tenth.

Recomputing stays on the compute threads. Its jobs are short, and it must outrun the clock.

## Result

In turn on 32 Zen 3 cores, three times each, with the leader as the victim and every record checked:

| worst lateness, ms | 0818d67 | d195861 |
|---|---|---|
| killed | 35, 26, 28 | 54, 2.4, -2.5 |
| paused | 30, 36, 22 | -1.1, -1.9, -2.3 |
| ten times slower | 29, -0.3, 39 | 0.2, 0.6, -2.8 |
| stored, killed | 151, 113, 192 | -1.9, 0.0, 9.3 |

The 54 ms came with 833 late ticks and 0.3% of samples refused, unlike any other run, in a round in which the cores waited 18 s for the host. I did not keep it, so that is only a guess at its cause.
Two copies compute again as soon as before. The price is as many sleeping threads again.

## Left

- With three nodes of 4 threads and 8,000 neurons a module, the two survivors were 0 to 39 ms late, in 9 runs, mostly for up to 350 ticks after the substitutes were named. They then hold every module each.
  Receivers also turn to a substitute at once, and go back to its twin only by suspecting it. I did not separate the two.
- A module that a node gives up is freed on its main thread. I saw no late tick from that.
- With three more modules of 200 million stored synapses on six nodes of 2 threads, four kills and pauses at af6656d made no tick late within 5 s. Three of those runs had spells of up to 28 ms at other times, which
  `report` put down to the input log. So had one of four runs at da5d69a, which the builds did not hurt either. All nodes shared one disk.
