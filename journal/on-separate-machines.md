# On separate machines, against 0.2.0

## The question for the first set

One machine of 32 cores cannot compute the full `lab` twice, and its delays do not grow with the packets. The timetable, the controller, the clients' UDP and `--copies auto`
were all designed from models of ordinary machines, and the controller's simulated gain did not show on one real machine.
Which of them gain at full size, and what limits `lab`, `burst`, `tight`, `lab --plastic` and the three anatomies now?

That takes 35 nodes of 8 cores, since two copies of `lab --plastic` need as many threads, and one machine for the rover and the reader.

## How to read the tables

Each row is one run with the rover and a live reader, in the order in which they ran. The machines are virtual, taken as they came, with 7 compute threads and an MTU of 1,500. The models have seed 7, and the anatomies seed 1.
`lab80` and `burst80` have 80,000 neurons a module. A `lost` node is stopped for good just after the burst begins, and a `slow` one gets a tenth of its cores from then on. `leader` loses the input log's leader.

Time is seconds for a simulated second. *Readable* is the record's lag at p99.9, *once* is `computed_once`, and *nodes* are those that compute. The bare ping beside the run is its median and p90.
Stolen time is that of the median machine and of the worst. *Late for* counts the ticks from the burst's end until 200 in a row are within 10 ms, or until the run's end.

## The first set: 8ab08e9c

Zen 4, and far noisier than the set on which the targets were based: a third of the machines had 15 to 50% of their time stolen under load. Runs had 2,000 to 10,000 ticks.

| Run | Build | Time | Late, % | Worst, ms | Refused | Readable, ms | Cores | Messages | Once | Start, s | Nodes | Ping, ms | Stolen, % | Notes |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| lab | 0.2.0 | 1.40 | 99.95 | 4019 | 26 | 618 | 157 | 321 | 0.10 | 5.6 | 35 | 4.5; 12.1 | 10; 55 | replay equal, in 1.26 |
| lab | main | 1.71 | 99.77 | 7119 | 6 | 2572 | 158 | 356 | 0.15 | 3.5 | 34 | 4.1; 14.3 | 9; 70 | replay equal, in 1.40 |
| lab compute nodes 24 | main | 1.39 | 98.90 | 1166 | 0 | 566 | 143 | 291 | 0.12 | 2.2 | 24 | 4.6; 13.5 | 8; 35 |  |
| lab compute nodes 24 | 0.2.0 | 1.27 | 98.07 | 798 | 0 | 142 | 140 | 271 | 0.07 | 2.2 | 24 | 4.7; 11.7 | 7; 31 |  |
| lab copies auto | main | 1.46 | 99.60 | 1375 | 0 | 251 | 150 | 348 | 0.23 | 2.4 | 34 | 4.2; 12.5 | 9; 50 |  |
| lab80 | 0.2.0 | 1.00 | 13.27 | 23 | 54 | 106 | 61 | 124 | 0.00 | 4.4 | 16 | 2.8; 7.4 | 3; 24 |  |
| lab80 | main | 1.00 | 19.65 | 15 | 0 | 112 | 59 | 121 | 0.02 | 3.0 | 14 | 3.0; 7.7 | 4; 24 |  |
| tight | 0.2.0 | 2.22 | 99.76 | 3053 | 0 | 2128 | 176 | 1236 | 0.12 | 5.7 | 33 | 5.5; 17.7 | 8; 59 |  |
| tight | main | 2.31 | 99.52 | 3271 | 1 | 1073 | 174 | 1383 | 0.10 | 3.4 | 34 | 5.2; 17.5 | 7; 63 |  |
| mammal | 0.2.0 | 2.25 | 99.72 | 3128 | 90 | 1098 | 203 | 412 | 0.02 | 11.9 | 34 | 3.8; 11.0 | 9; 73 |  |
| mammal | main | 1.98 | 99.72 | 2436 | 0 | 237 | 197 | 366 | 0.04 | 5.0 | 34 | 4.0; 10.9 | 11; 62 |  |
| cerebellar | 0.2.0 | 1.80 | 99.48 | 1995 | 28 | 1623 | 192 | 342 | 0.06 | 9.2 | 34 | 3.5; 11.8 | 5; 61 |  |
| cerebellar | main | 1.95 | 99.24 | 2356 | 37 | 1214 | 172 | 327 | 0.04 | 3.8 | 30 | 3.4; 9.4 | 6; 35 |  |
| plastic | 0.2.0 | 3.15 | 99.60 | 5376 | 29 | 894 | 361 | 379 | 0.19 | 22.1 | 34 | 3.9; 11.8 | 7; 73 |  |
| plastic | main | 2.70 | 99.52 | 4252 | 59 | 418 | 336 | 359 | 0.28 | 8.2 | 34 | 4.3; 13.0 | 9; 52 |  |
| plastic copies auto | main | 4.49 | 99.92 | 13970 | 5 | 11067 | 274 | 267 | 0.79 | 2.6 | 34 | 3.0; 14.3 | 4; 62 |  |
| plastic copies 1 | main | 4.54 | 99.80 | 8851 | 0 | 330 | 193 | 178 | 1.00 | 7.6 | 34 | 2.6; 8.7 | 6; 60 |  |
| sleep copies auto | main | 6.46 | 100.00 | 10912 | 72 | 1188 | 299 | 602 | 0.35 | 12.0 | 34 | 3.8; 13.9 | 10; 69 |  |
| burst80 lost | 0.2.0 | 1.06 | 53.94 | 704 | 59 | 416 | 84 | 232 | 0.16 | 9.3 | 25 | 4.0; 13.6 | 8; 39 | late for 4900 |
| burst80 lost | main | 1.04 | 59.99 | 707 | 0 | 423 | 88 | 366 | 0.05 | 8.0 | 24 | 4.1; 12.6 | 8; 51 | late for 4900 |
| burst80 slow | 0.2.0 | 1.02 | 57.24 | 510 | 0 | 368 | 79 | 231 | 0.08 | 2.3 | 24 | 3.6; 10.6 | 8; 34 | late for 4900 |
| burst80 slow | main | 1.05 | 56.66 | 593 | 2 | 425 | 93 | 389 | 0.06 | 7.0 | 24 | 4.8; 15.0 | 10; 51 | late for 4900 |
| lab80 leader | main | 1.01 | 48.87 | 119 | 96 | 293 | 65 | 149 | 0.07 | 7.1 | 16 | 3.1; 8.7 | 6; 30 |  |
| burst80 | 0.2.0 | 1.00 | 17.42 | 401 | 8 | 339 | 77 | 225 | 0.06 | 2.3 | 24 | 3.0; 8.7 | 6; 33 | late for 1446 |
| burst80 | main | 1.02 | 44.44 | 546 | 70 | 378 | 87 | 319 | 0.08 | 6.8 | 24 | 3.7; 11.4 | 7; 41 | late for 3900 |

**Main was no better than 0.2.0, and often worse.** Neither kept pace with the full `lab`, though the machines were under half busy. Only 0.2.0's sound `burst80` was on time again before its end.
Main's `lost` and `slow` records equalled their readers' and their replays'.

- The planner used 34 or 35 machines, some with round trips of tens of ms. The best 24 were faster.
- The controller called its helpers onto the worst machines, since those were the idle ones. Messages rose by half, and the round trip with them.
- One computing copy, and so `--copies auto`, was far slower than two. A second sender is worth more than the threads that it takes.
- With 80,000 neurons the input log caused most late ticks, on members that computed beside 20 idle machines.
- One of main's nodes hung for good as it became the input log's leader in the run with `auto`. Main's later starts waited for it.

## The question for the second set

Do the changes for those five findings help? Traced builds are to show where a seal loses its time, and which node sets the pace during a burst and after it.
