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

## The second set: c01bffed and traced builds

Zen 5, and about as noisy as the set on which the targets were based. A build that is not `main` or 0.2.0 is a trial of that subject, which switches between policies as it runs, so its row is their mean. No record was replayed.

| Run | Build | Time | Late, % | Worst, ms | Refused | Readable, ms | Cores | Messages | Once | Start, s | Nodes | Ping, ms | Stolen, % | Notes |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| lab | 0.2.0 | 1.00 | 22.84 | 60 | 44 | 209 | 90 | 196 | 0.12 | 6.6 | 23 | 2.8; 7.7 | 7; 28 |  |
| lab | main | 1.00 | 15.18 | 53 | 1 | 175 | 91 | 237 | 0.01 | 2.9 | 24 | 2.8; 6.6 | 5; 20 |  |
| lab, unpaced | hops | 1.16 | 0.00 | 0 | 0 | 1029 | 91 | 315 | 0.00 | 2.6 | 24 | 3.0; 7.2 | 5; 30 |  |
| tight, unpaced | hops | 1.44 | 0.00 | 0 | 0 | 2504 | 89 | 334 | 0.00 | 3.0 | 20 | 2.3; 5.5 | 1; 26 |  |
| lab, unpaced | hops | 0.81 | 0.00 | 0 | 0 | 61 | 80 | 225 | 0.00 | 1.8 | 22 | 2.4; 5.0 | 1; 10 |  |
| tight, unpaced | hops | 1.27 | 0.00 | 0 | 0 | 130 | 84 | 344 | 0.00 | 2.0 | 16 | 2.3; 4.8 | 1; 19 |  |
| lab, unpaced, compute nodes 20 | main | 0.90 | 0.00 | 0 | 0 | 133 | 81 | 204 | 0.00 | 1.6 | 20 | 2.5; 5.3 | 2; 11 |  |
| lab, unpaced, compute nodes 24 | main | 0.89 | 0.00 | 0 | 0 | 112 | 85 | 258 | 0.00 | 1.2 | 24 | 2.7; 6.0 | 3; 21 |  |
| lab, unpaced, compute nodes 28 | main | 0.82 | 0.00 | 0 | 0 | 83 | 82 | 248 | 0.00 | 1.6 | 24 | 2.7; 6.1 | 3; 17 |  |
| plastic stay | learn | 1.30 | 99.88 | 1226 | 50 | 179 | 176 | 294 | 0.14 | 7.0 | 34 | 3.3; 8.3 | 4; 34 |  |
| mammal | uneven | 1.35 | 99.78 | 1111 | 65 | 145 | 119 | 224 | 0.00 | 4.0 | 22 | 2.5; 6.0 | 4; 20 |  |
| cerebellar | uneven | 1.57 | 99.12 | 1827 | 10 | 596 | 110 | 220 | 0.01 | 2.3 | 20 | 2.3; 6.0 | 2; 31 |  |
| sleep | uneven | 3.05 | 99.57 | 4718 | 16 | 622 | 255 | 876 | 0.01 | 6.3 | 34 | 2.6; 6.5 | 5; 27 |  |
| sleep split parietal7=8,motor3=4,frontal2=3,temporal1=2,occipital4=2 | uneven | 2.71 | 99.52 | 3917 | 13 | 829 | 221 | 946 | 0.03 | 1.5 | 32 | 2.7; 6.8 | 5; 34 |  |
| mammal split somatic2=5,visual5=2 | uneven | 1.44 | 99.78 | 1401 | 0 | 139 | 118 | 237 | 0.00 | 2.3 | 22 | 2.2; 5.1 | 2; 25 |  |
| cerebellar split zone14=3,zone10=2 | uneven | 1.33 | 99.25 | 1037 | 0 | 147 | 94 | 168 | 0.00 | 1.2 | 18 | 2.2; 5.0 | 2; 20 |  |
| burst lost | 0.2.0 | 1.07 | 46.91 | 940 | 44 | 536 | 111 | 216 | 0.07 | 14.6 | 26 | 2.7; 7.5 | 6; 34 | late for 3900 |
| burst lost | main | 1.10 | 53.04 | 963 | 11 | 486 | 111 | 326 | 0.05 | 3.0 | 30 | 2.6; 6.4 | 5; 26 | late for 3900 |
| burst slow | main | 1.12 | 50.56 | 1122 | 25 | 669 | 110 | 306 | 0.05 | 1.9 | 28 | 2.4; 5.5 | 3; 24 | late for 3900 |
| lab80 leader | sensor | 1.00 | 0.02 | 1 | 42 | 75 | 37 | 60 | 0.00 | 2.0 | 10 | 1.9; 3.3 | 2; 8 |  |
| plastic60 lost | learn | 1.06 | 81.70 | 1519 | 406 | 996 | 56 | 119 | 0.11 | 5.1 | 17 | 2.5; 6.6 | 5; 21 |  |
| burst | 0.2.0 | 1.03 | 44.42 | 736 | 1975 | 526 | 105 | 216 | 0.07 | 1.8 | 26 | 2.6; 7.1 | 4; 29 | late for 3900 |
| burst | main | 1.02 | 56.23 | 670 | 289 | 440 | 106 | 317 | 0.05 | 2.3 | 30 | 3.2; 7.2 | 8; 23 | late for 3900 |
| burst no reserves | main | 1.04 | 46.24 | 719 | 291 | 489 | 103 | 289 | 0.05 | 2.1 | 28 | 2.8; 6.3 | 6; 24 | late for 3900 |
| burst split 2 | main | 1.34 | 99.78 | 3025 | 7 | 810 | 126 | 341 | 0.02 | 2.1 | 28 | 3.1; 7.5 | 6; 25 | late for 3900 |
| lab80 | sensor | 1.00 | 0.01 | 0 | 6 | 104 | 36 | 63 | 0.00 | 1.8 | 10 | 1.9; 3.7 | 1; 16 |  |
| lab80, unpaced | hops | 0.87 | 0.00 | 0 | 0 | 824 | 35 | 142 | 0.00 | 1.9 | 10 | 2.1; 4.6 | 1; 19 |  |

`lab` keeps pace here, but its unpaced time is 0.8 to 0.9, so lost time comes back too slowly. No `burst` was on time within the 3.9 s that followed it. With the log's seats on idle machines, `lab80` had
0.01% of late ticks, and lost its leader with none over 1 ms late. In 0.2.0's sound `burst` the rover's own machine had 29% stolen.

## The question for the third set

Do the policies that won in those traces shorten the unpaced time, and with it the catching up? And how fast is the multi-area model as 32 modules, which one machine's cores cannot tell?

## A flaw in the first two sets

Every machine ran one idle node of each build. A node pins its threads only to cores that no other node has claimed, so at most one build on a machine was pinned, and which was chance.
Unpinned threads wake onto each other's cores. **Both builds were therefore probably slower than they are, and the comparisons above may be unfair either way.** From the third set on each build claims
cores under a name of its own, and I checked on one machine that all were pinned.

## The third set: c7e59b05 and traced builds

Zen 5 again, with 39 nodes, so that each copy that learns has a machine. `labfine` has its cerebellar modules at 0.1 ms, and `areas` is the multi-area model. `plastic60` equalled its reader's record and its replay.

| Run | Build | Time | Late, % | Worst, ms | Refused | Readable, ms | Cores | Messages | Once | Start, s | Nodes | Ping, ms | Stolen, % | Notes |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| lab | 0.2.0 | 1.00 | 17.91 | 45 | 44 | 129 | 94 | 220 | 0.02 | 4.7 | 25 | 3.6; 8.3 | 9; 24 | replay equal, in 0.80 |
| lab | main | 1.00 | 0.07 | 1 | 7 | 159 | 89 | 204 | 0.00 | 2.6 | 22 | 2.6; 5.6 | 3; 14 | replay equal, in 0.80 |
| labfine | main | 1.00 | 13.43 | 25 | 16 | 113 | 129 | 266 | 0.06 | 2.4 | 32 | 3.0; 7.5 | 4; 27 |  |
| lab, unpaced | hops | 0.81 | 0.00 | 0 | 0 | 115 | 81 | 179 | 0.00 | 2.4 | 22 | 2.2; 4.3 | 2; 7 |  |
| tight, unpaced | hops | 1.07 | 0.00 | 0 | 0 | 141 | 84 | 320 | 0.00 | 2.7 | 20 | 2.4; 4.4 | 2; 11 |  |
| lab 3, unpaced | hops | 0.73 | 0.00 | 0 | 0 | 69 | 81 | 212 | 0.00 | 1.7 | 22 | 2.4; 5.1 | 1; 16 |  |
| lab 4, unpaced | hops | 0.77 | 0.00 | 0 | 0 | 51 | 86 | 212 | 0.00 | 1.1 | 22 | 2.3; 4.8 | 1; 14 |  |
| lab 3 | hops | 1.00 | 0.00 | -5 | 363 | 129 | 88 | 199 | 0.00 | 2.0 | 22 | 2.3; 4.7 | 3; 27 |  |
| lab 4 | hops | 1.00 | 0.00 | -1 | 2 | 139 | 91 | 202 | 0.01 | 1.2 | 22 | 2.2; 5.3 | 3; 24 |  |
| lab 3 | hops | 1.00 | 0.00 | -3 | 0 | 74 | 85 | 174 | 0.00 | 1.9 | 20 | 2.4; 5.0 | 2; 15 |  |
| lab 4 | hops | 1.00 | 14.34 | 19 | 0 | 343 | 91 | 189 | 0.03 | 1.2 | 23 | 2.3; 5.6 | 2; 21 |  |
| plastic | learn | 1.01 | 92.86 | 134 | 32 | 177 | 160 | 295 | 0.13 | 4.3 | 36 | 3.5; 7.9 | 4; 35 |  |
| cerebellar | uneven | 1.07 | 99.56 | 364 | 14 | 395 | 100 | 230 | 0.01 | 3.5 | 26 | 2.5; 6.3 | 3; 22 |  |
| cerebellar unpacked | uneven | 1.03 | 67.26 | 150 | 0 | 309 | 96 | 206 | 0.00 | 1.8 | 26 | 2.6; 5.3 | 4; 18 |  |
| mammal | uneven | 1.00 | 39.02 | 42 | 0 | 108 | 101 | 206 | 0.00 | 2.9 | 24 | 2.5; 5.2 | 2; 28 |  |
| mammal unpacked split somatic2=3 | uneven | 1.10 | 99.83 | 405 | 2 | 169 | 107 | 245 | 0.02 | 2.2 | 26 | 2.9; 6.0 | 4; 33 |  |
| mammal unpacked split somatic2=5 | uneven | 1.27 | 99.78 | 1053 | 6 | 273 | 119 | 292 | 0.03 | 1.9 | 28 | 3.2; 7.0 | 5; 41 |  |
| sleep | uneven | 2.61 | 99.46 | 3859 | 59 | 371 | 194 | 694 | 0.01 | 5.7 | 34 | 2.9; 6.8 | 4; 30 |  |
| sleep copies 1 compute nodes 26 | uneven | 2.60 | 99.38 | 3831 | 2 | 464 | 104 | 246 | 1.00 | 2.3 | 20 | 2.2; 5.1 | 2; 23 |  |
| cerebellar unpacked split zone14=3,zone10=2 | uneven | 1.30 | 99.53 | 1175 | 5 | 938 | 114 | 177 | 0.05 | 1.3 | 26 | 3.2; 8.5 | 6; 47 |  |
| areas, unpaced, copies 1 | main | 11.45 | 0.00 | 0 | 0 | 78 | 373 | 823 | 1.00 | 6.7 | 32 | 2.2; 5.2 | 2; 27 |  |
| burst lost | 0.2.0 | 1.03 | 50.75 | 733 | 66 | 504 | 109 | 236 | 0.06 | 13.2 | 28 | 2.6; 6.6 | 6; 26 | late for 4900 |
| burst lost | main | 1.02 | 49.97 | 755 | 1034 | 567 | 107 | 304 | 0.03 | 3.2 | 28 | 2.9; 6.7 | 4; 29 | late for 4900 |
| burst slow | main | 1.09 | 51.00 | 978 | 1595 | 517 | 112 | 317 | 0.03 | 2.4 | 28 | 3.0; 7.3 | 5; 29 | late for 4900 |
| lab leader | main | 1.00 | 2.52 | 11 | 59 | 672 | 93 | 203 | 0.08 | 2.2 | 24 | 2.6; 6.9 | 4; 32 |  |
| lab lost | main | 1.00 | 11.42 | 18 | 127 | 219 | 94 | 237 | 0.02 | 2.2 | 24 | 2.6; 5.8 | 4; 27 |  |
| plastic60 lost | learn | 1.00 | 34.03 | 325 | 330 | 190 | 51 | 87 | 0.05 | 3.8 | 16 | 2.2; 5.0 | 2; 21 |  |
| burst | 0.2.0 | 1.00 | 32.22 | 692 | 50 | 506 | 105 | 225 | 0.07 | 2.0 | 28 | 2.4; 5.6 | 4; 29 | late for 3089 |
| burst | main | 1.00 | 28.08 | 613 | 113 | 553 | 106 | 293 | 0.04 | 1.8 | 28 | 2.4; 5.4 | 4; 20 | late for 2647 |
| mammal | 0.2.0 | 1.19 | 99.77 | 565 | 46 | 206 | 109 | 192 | 0.00 | 10.6 | 22 | 2.2; 4.7 | 2; 37 |  |
| cerebellar | 0.2.0 | 1.20 | 99.10 | 588 | 18 | 179 | 109 | 197 | 0.00 | 7.8 | 22 | 2.4; 5.2 | 2; 13 |  |

The runs with over a thousand refused samples are those in which the rover's own machine had 29% stolen.

## The question for the fourth set

With the last changes in, how do main and 0.2.0 compare on each target, in turn and repeatedly, and over minutes where the target asks for that?

## The fourth set: 391970e6

Zen 5, with 39 nodes. `lab` had 15,000 ticks, or 10,000 without a reader; `burst` 11,000; `sleep` 2,400; the others 4,000 or a minute. Main's first `lost` and `slow` records equalled their readers' and their replays'.
The runs without a note were not replayed. `seats` is main without its preference for idle machines as members of the input log.

| Run | Build | Time | Late, % | Worst, ms | Refused | Readable, ms | Cores | Messages | Once | Start, s | Nodes | Ping, ms | Stolen, % | Notes |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| lab | 0.2.0 | 1.02 | 64.58 | 247 | 81 | 154 | 92 | 207 | 0.02 | 5.6 | 23 | 3.4; 8.4 | 5; 26 | replay equal, in 0.76 |
| lab | main | 1.00 | 22.72 | 224 | 322 | 127 | 91 | 234 | 0.00 | 2.9 | 24 | 2.5; 5.6 | 3; 18 | replay equal, in 0.77 |
| tight | 0.2.0 | 1.09 | 98.17 | 354 | 19 | 92 | 89 | 374 | 0.00 | 5.0 | 22 | 2.5; 4.7 | 1; 17 |  |
| tight | main | 1.02 | 96.40 | 86 | 7 | 125 | 89 | 200 | 0.00 | 3.3 | 22 | 2.1; 4.0 | 2; 12 |  |
| plastic | 0.2.0 | 1.44 | 99.83 | 1745 | 33 | 990 | 210 | 294 | 0.09 | 20.3 | 38 | 3.7; 9.2 | 6; 49 |  |
| plastic | main | 1.17 | 99.67 | 685 | 35 | 173 | 175 | 315 | 0.14 | 4.7 | 38 | 3.0; 8.1 | 4; 37 |  |
| mammal | 0.2.0 | 1.13 | 99.85 | 526 | 57 | 95 | 106 | 205 | 0.00 | 10.6 | 22 | 2.7; 5.6 | 2; 14 |  |
| mammal | main | 1.32 | 98.85 | 1268 | 0 | 183 | 113 | 296 | 0.01 | 3.9 | 26 | 2.8; 6.5 | 4; 32 |  |
| cerebellar | 0.2.0 | 1.38 | 99.78 | 1495 | 48 | 275 | 111 | 208 | 0.01 | 8.0 | 22 | 2.5; 5.9 | 2; 34 |  |
| cerebellar | main | 1.05 | 82.60 | 182 | 5 | 999 | 96 | 201 | 0.02 | 3.4 | 20 | 2.4; 4.7 | 2; 21 |  |
| lab | 0.2.0 | 1.00 | 0.19 | 3 | 272 | 95 | 89 | 180 | 0.00 | 2.0 | 22 | 2.3; 4.8 | 3; 11 | replay equal, in 0.76 |
| lab | main | 1.00 | 7.91 | 23 | 2801 | 168 | 91 | 208 | 0.01 | 2.4 | 22 | 2.6; 6.7 | 3; 38 | replay equal, in 0.73 |
| tight | 0.2.0 | 1.05 | 96.40 | 175 | 9 | 73 | 89 | 370 | 0.00 | 2.4 | 22 | 2.6; 5.2 | 3; 14 |  |
| tight | main | 1.05 | 96.38 | 180 | 1 | 134 | 93 | 255 | 0.00 | 2.4 | 26 | 2.5; 5.8 | 2; 27 |  |
| plastic | 0.2.0 | 1.26 | 99.58 | 1018 | 128 | 153 | 200 | 280 | 0.13 | 2.5 | 38 | 3.0; 7.4 | 4; 37 |  |
| plastic | main | 1.06 | 91.17 | 256 | 219 | 121 | 168 | 366 | 0.09 | 3.1 | 38 | 2.6; 8.5 | 2; 38 |  |
| mammal | 0.2.0 | 1.10 | 99.83 | 381 | 3 | 83 | 102 | 191 | 0.00 | 3.3 | 22 | 2.4; 5.1 | 2; 15 |  |
| mammal | main | 1.00 | 23.18 | 15 | 11 | 125 | 98 | 188 | 0.00 | 2.9 | 22 | 2.2; 4.5 | 2; 18 |  |
| cerebellar | 0.2.0 | 1.08 | 99.30 | 314 | 1186 | 308 | 106 | 197 | 0.00 | 3.1 | 22 | 2.6; 6.2 | 2; 35 |  |
| cerebellar | main | 1.00 | 0.00 | -0 | 299 | 205 | 99 | 200 | 0.00 | 2.6 | 26 | 2.4; 4.9 | 3; 28 |  |
| lab | 0.2.0 | 1.00 | 0.57 | 12 | 91 | 693 | 87 | 147 | 0.01 | 2.1 | 22 | 2.2; 4.8 | 3; 23 | replay equal, in 0.76 |
| lab | main | 1.00 | 0.21 | 6 | 759 | 102 | 88 | 204 | 0.00 | 2.5 | 22 | 2.2; 4.6 | 2; 17 | replay equal, in 0.79 |
| tight | 0.2.0 | 1.06 | 98.60 | 232 | 699 | 74 | 85 | 335 | 0.00 | 2.5 | 20 | 2.5; 5.3 | 2; 31 |  |
| tight | main | 1.01 | 76.25 | 59 | 127 | 88 | 90 | 199 | 0.01 | 2.6 | 22 | 2.2; 4.7 | 2; 20 |  |
| plastic | 0.2.0 | 1.27 | 99.62 | 1078 | 11 | 152 | 200 | 286 | 0.11 | 2.9 | 38 | 2.8; 6.5 | 3; 29 |  |
| plastic | main | 1.00 | 5.03 | 14 | 0 | 97 | 158 | 291 | 0.07 | 2.9 | 36 | 2.1; 4.8 | 2; 17 |  |
| mammal | 0.2.0 | 1.00 | 3.27 | 4 | 14 | 109 | 101 | 173 | 0.01 | 3.3 | 22 | 2.1; 3.9 | 1; 9 |  |
| mammal | main | 1.02 | 73.67 | 62 | 2 | 106 | 102 | 259 | 0.01 | 2.9 | 22 | 2.0; 3.6 | 1; 5 |  |
| cerebellar | 0.2.0 | 1.08 | 99.22 | 321 | 7 | 227 | 110 | 205 | 0.02 | 2.6 | 24 | 2.3; 5.2 | 1; 13 |  |
| cerebellar | main | 1.00 | 3.23 | 10 | 50 | 226 | 91 | 162 | 0.00 | 2.2 | 20 | 1.9; 3.3 | 1; 12 |  |
| burst lost | 0.2.0 | 1.12 | 60.39 | 1314 | 190 | 980 | 112 | 254 | 0.06 | 13.6 | 31 | 2.5; 7.1 | 2; 31 | late for 5900 |
| burst lost | main | 1.00 | 26.54 | 660 | 347 | 530 | 105 | 281 | 0.03 | 3.9 | 28 | 2.4; 6.3 | 3; 23 | late for 2790 |
| burst slow | 0.2.0 | 1.00 | 36.75 | 734 | 11 | 508 | 104 | 230 | 0.07 | 2.0 | 28 | 2.7; 7.3 | 3; 25 | late for 3909 |
| burst slow | main | 1.01 | 55.12 | 807 | 835 | 498 | 110 | 322 | 0.04 | 2.7 | 28 | 3.1; 8.3 | 4; 37 | late for 5900 |
| burst lost | 0.2.0 | 1.00 | 41.13 | 767 | 40 | 542 | 106 | 232 | 0.03 | 2.1 | 28 | 2.6; 6.6 | 3; 38 | late for 4366 |
| burst lost | main | 1.00 | 41.45 | 937 | 84 | 508 | 110 | 301 | 0.02 | 1.9 | 28 | 2.7; 6.4 | 4; 34 | late for 4337 |
| burst slow | 0.2.0 | 1.02 | 54.65 | 759 | 9 | 520 | 108 | 238 | 0.04 | 2.0 | 28 | 2.8; 6.7 | 6; 21 | late for 5900 |
| burst slow | main | 1.00 | 22.72 | 675 | 91 | 463 | 108 | 293 | 0.05 | 1.8 | 28 | 2.2; 4.8 | 2; 17 | late for 2347 |
| burst lost | 0.2.0 | 1.02 | 51.58 | 798 | 7 | 488 | 109 | 237 | 0.04 | 1.9 | 28 | 2.5; 6.3 | 3; 21 | late for 3967 |
| burst lost | main | 1.00 | 46.25 | 840 | 21 | 498 | 110 | 298 | 0.04 | 2.2 | 28 | 2.6; 6.3 | 3; 22 | late for 4959 |
| burst slow | 0.2.0 | 1.00 | 23.92 | 656 | 71 | 436 | 104 | 229 | 0.05 | 2.4 | 28 | 2.5; 5.9 | 3; 18 | late for 2494 |
| burst slow | main | 1.00 | 26.55 | 775 | 102 | 408 | 107 | 284 | 0.06 | 2.2 | 28 | 2.2; 4.5 | 2; 15 | late for 2799 |
| burst | 0.2.0 | 1.00 | 46.00 | 718 | 6104 | 492 | 107 | 237 | 0.03 | 2.5 | 28 | 2.6; 6.9 | 4; 46 | late for 4548 |
| burst | main | 1.00 | 24.29 | 579 | 185 | 492 | 105 | 284 | 0.05 | 2.2 | 28 | 2.4; 5.1 | 4; 13 | late for 2537 |
| burst | 0.2.0 | 1.00 | 30.67 | 683 | 18 | 628 | 105 | 236 | 0.04 | 2.1 | 30 | 2.4; 5.8 | 3; 22 | late for 3239 |
| burst | main | 1.00 | 38.56 | 670 | 34 | 477 | 108 | 293 | 0.06 | 2.1 | 28 | 2.5; 5.9 | 2; 29 | late for 3948 |
| burst | 0.2.0 | 1.00 | 47.90 | 706 | 491 | 481 | 106 | 235 | 0.04 | 2.0 | 28 | 2.6; 6.4 | 3; 24 | late for 5115 |
| burst | main | 1.00 | 29.68 | 673 | 3065 | 451 | 106 | 288 | 0.05 | 2.1 | 28 | 2.7; 7.3 | 4; 35 | late for 3119 |
| plastic minute | main | 1.04 | 88.29 | 2365 | 1466 | 174 | 175 | 350 | 0.09 | 3.0 | 38 | 2.4; 5.7 | 3; 19 |  |
| mammal minute | main | 1.02 | 94.17 | 1670 | 1644 | 451 | 109 | 244 | 0.01 | 2.7 | 26 | 2.1; 4.4 | 2; 15 |  |
| cerebellar minute | main | 1.13 | 90.33 | 7963 | 3020 | 4567 | 103 | 217 | 0.04 | 2.6 | 21 | 2.5; 6.8 | 3; 24 |  |
| sleep | 0.2.0 | 2.73 | 99.71 | 4138 | 281 | 339 | 227 | 902 | 0.00 | 17.9 | 38 | 3.2; 7.6 | 6; 30 |  |
| sleep | main | 2.44 | 99.58 | 3443 | 43 | 823 | 207 | 704 | 0.03 | 8.0 | 36 | 3.2; 8.1 | 5; 44 |  |
| lab noreader | 0.2.0 | 1.00 | 0.02 | 1 | 811 | 115 | 87 | 184 | 0.00 | 2.6 | 22 | 2.3; 4.8 | 2; 27 |  |
| lab noreader | main | 1.00 | 0.01 | 0 | 79 | 54 | 86 | 193 | 0.00 | 2.1 | 22 | 2.1; 3.8 | 2; 17 |  |
| lab noreader | seats | 1.00 | 1.37 | 9 | 27 | 107 | 87 | 203 | 0.01 | 3.1 | 22 | 2.2; 4.7 | 2; 16 |  |
| lab noreader | 0.2.0 | 1.00 | 0.00 | -4 | 2 | 94 | 85 | 148 | 0.00 | 2.2 | 20 | 2.2; 4.3 | 2; 11 |  |
| lab noreader | main | 1.00 | 0.12 | 4 | 546 | 126 | 88 | 197 | 0.00 | 2.2 | 22 | 2.2; 4.6 | 2; 25 |  |
| lab noreader | seats | 1.00 | 0.00 | -2 | 6 | 88 | 87 | 200 | 0.00 | 2.3 | 22 | 2.0; 4.0 | 1; 17 |  |
| lab noreader | 0.2.0 | 1.00 | 0.23 | 8 | 258 | 105 | 85 | 150 | 0.00 | 2.1 | 20 | 2.2; 4.5 | 2; 19 |  |
| lab noreader | main | 1.00 | 0.00 | -3 | 1 | 90 | 89 | 200 | 0.00 | 2.1 | 22 | 2.2; 4.1 | 2; 8 |  |
| lab noreader | seats | 1.00 | 0.00 | -0 | 793 | 105 | 89 | 199 | 0.00 | 2.2 | 22 | 2.2; 4.6 | 2; 26 |  |

## What the four sets showed

- **Single pairs mislead.** The third set's 0.07% of late ticks against 18% looked like a great gain. In six pairs here the two builds are level on `lab`, and on its replay.
- **The gains that repeat** are `lab --plastic`, `cerebellar`, the first tick, and the worst lateness of a sound burst. `tight` gains a little. `mammal` and the hurt bursts are within the noise.
- **Short runs flatter.** All three brains that kept pace for 4 s fell behind in a minute. Each began nearly on time, and lost from 3 to 15 s in. Nodes were called too slow and came back in turn,
  and in `mammal` and `cerebellar` most late ticks were blamed on one loop of links while over ten machines stood idle. The controller compares twins' computing, so it does not see a loop whose links are slow on both sides. That is a guess from the reports, not a trace.
- **Refused samples follow the rover's machine.** Main had more of them in most pairs, and I suspected its idle seats, which are the poorer machines. The last nine runs test that. Sorted by the share stolen from the rover's machine,
  they refused 1 (0.8%), 2 (2.5%), 6 (3.9%), 27 (6.1%), 258 (11%), 79 (17%), 546 (25%), 793 (26%) and 811 (27%), whichever the build and the seats. But with a reader that machine was busier under main,
  by about a quarter, and more was stolen from it. Why is not traced.
- A `slow` node was not ten times slower. In the third set its cost only doubled.

I meant to let the planner spare more bad machines on a set like the first. By its costs there the work fits no fewer than 28 to 30 nodes, and no later set was as noisy, so the change could not be measured and was not made.

## The question for the fifth set

The hosts' logs of the fourth set show machines that were bad for 20 to 60 s, while good ones stood idle. A distant node is replaced only after 8 s without any change of placement, which a late run seldom has.
Does a quicker rule, or less traffic without reserves, keep the uneven brains on time? What does `lab` do over 5 minutes, with the reader away from the rover, and beside the first working commit?
And do two copies, or fewer machines, make the multi-area model faster? All of these turn on the stalls of real machines.

## The fifth set: 53c7fe85

Zen 5, with 39 nodes, for an hour. `first` is 50d8c52, the [first working commit](baseline.md). `lab` had 10,000 ticks, or 4,000 with `first`; `lab far` had 300,000, with its reader on an idle node.
The anatomies had 30,000, `areas` 1,200, and 3,000 with its loss. The other losses came at tick 4,000 of 8,000 or 12,000.
`quick` is main with four changes in `Rebalancer`: a window of 2 s for 8, which a change of placement does not empty; a round trip of 1.5 times the usual one for 2; and a first rest of 10 s for 60.

Main's `lab far` and `areas lost` equalled their readers' records and their replays', and 0.2.0's `lab far` its reader's. The first four runs that follow `areas` equalled their replays', and the last five of `areas` each other. The rest without a note were not replayed.

| Run | Build | Time | Late, % | Worst, ms | Refused | Readable, ms | Cores | Messages | Once | Start, s | Nodes | Ping, ms | Stolen, % | Notes |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| lab | main | 1.01 | 14.55 | 53 | 30 | 167 | 96 | 264 | 0.03 | 2.6 | 26 | 3.1; 7.7 | 6; 26 | replay equal, in 0.82 |
| lab | 0.2.0 | 1.00 | 0.00 | -1 | 1 | 112 | 86 | 166 | 0.00 | 4.8 | 22 | 2.1; 4.4 | 2; 16 | replay equal, in 0.73 |
| lab | first | 1.43 | 100.00 | 1722 | 263 | 2640 | 151 | 402 | 0.00 | 0.7 | 38 | 2.1; 4.7 | 3; 44 | replay equal, in 1.76 |
| areas pace off copies 1 | main | 9.45 | 0.00 | 0 | 0 | 199 | 363 | 804 | 1.00 | 6.7 | 32 | 2.0; 4.5 | 1; 28 |  |
| areas pace off copies 2 | main | 5.76 | 0.00 | 0 | 0 | 2780 | 624 | 1846 | 0.00 | 3.4 | 38 | 2.8; 7.8 | 2; 58 |  |
| areas pace off copies 1 compute nodes 16 | main | 5.98 | 0.00 | 0 | 0 | 114 | 276 | 436 | 1.00 | 3.3 | 16 | 2.2; 4.6 | 1; 20 |  |
| cerebellar noreader | main | 1.07 | 95.74 | 2178 | 2 | 1389 | 96 | 195 | 0.06 | 3.2 | 20 | 2.2; 5.6 | 3; 14 |  |
| cerebellar noreader | quick | 1.06 | 87.11 | 1850 | 1650 | 1704 | 98 | 190 | 0.03 | 3.2 | 24 | 2.4; 6.1 | 3; 17 |  |
| cerebellar noreader no reserves | main | 1.09 | 97.46 | 2697 | 138 | 2290 | 95 | 236 | 0.02 | 2.4 | 22 | 2.4; 5.5 | 4; 17 |  |
| mammal noreader | main | 1.07 | 98.45 | 2174 | 96 | 290 | 103 | 275 | 0.02 | 4.1 | 23 | 2.3; 5.7 | 3; 21 |  |
| mammal noreader | quick | 1.07 | 79.02 | 2133 | 1716 | 182 | 109 | 236 | 0.01 | 4.2 | 28 | 2.4; 5.9 | 5; 16 |  |
| mammal noreader no reserves | main | 1.12 | 90.32 | 3565 | 130 | 1142 | 102 | 206 | 0.02 | 2.9 | 22 | 2.1; 4.9 | 3; 13 |  |
| cerebellar noreader | main | 1.07 | 95.57 | 2211 | 144 | 2683 | 94 | 191 | 0.03 | 2.0 | 18 | 2.2; 5.5 | 4; 14 |  |
| cerebellar noreader | quick | 1.10 | 95.72 | 2887 | 238 | 1393 | 101 | 218 | 0.03 | 2.1 | 22 | 2.7; 7.3 | 4; 32 |  |
| cerebellar noreader no reserves | main | 1.02 | 81.04 | 1072 | 184 | 1296 | 98 | 171 | 0.02 | 2.4 | 26 | 2.3; 5.4 | 4; 32 |  |
| mammal noreader | main | 1.11 | 98.52 | 3382 | 147 | 255 | 105 | 220 | 0.02 | 2.7 | 22 | 2.3; 5.5 | 4; 13 |  |
| mammal noreader | quick | 1.14 | 98.90 | 4161 | 1296 | 285 | 109 | 237 | 0.02 | 2.6 | 28 | 2.4; 6.0 | 4; 22 |  |
| mammal noreader no reserves | main | 1.02 | 83.75 | 767 | 424 | 278 | 102 | 216 | 0.03 | 3.1 | 23 | 2.4; 5.5 | 4; 17 |  |
| cerebellar noreader | main | 1.04 | 53.97 | 1214 | 79 | 309 | 92 | 179 | 0.02 | 2.7 | 19 | 2.3; 5.9 | 4; 27 |  |
| cerebellar noreader | quick | 1.03 | 43.90 | 991 | 51 | 130 | 99 | 185 | 0.00 | 2.3 | 24 | 2.3; 5.0 | 4; 25 |  |
| cerebellar noreader no reserves | main | 1.08 | 94.18 | 2534 | 100 | 1848 | 93 | 185 | 0.04 | 2.7 | 19 | 2.3; 4.9 | 3; 12 |  |
| mammal noreader | main | 1.14 | 99.93 | 4277 | 229 | 243 | 110 | 294 | 0.01 | 3.1 | 24 | 2.5; 5.7 | 4; 18 |  |
| mammal noreader | quick | 1.09 | 95.86 | 2578 | 2379 | 694 | 119 | 256 | 0.03 | 2.9 | 28 | 2.5; 6.4 | 4; 25 |  |
| mammal noreader no reserves | main | 1.10 | 91.30 | 2948 | 193 | 170 | 103 | 210 | 0.01 | 3.5 | 22 | 2.1; 4.3 | 3; 16 |  |
| areas lost pace off copies 1 compute nodes 16 | main | 10.39 | 0.00 | 0 | 0 | 86 | 332 | 461 | 1.00 | 4.0 | 16 | 2.3; 5.1 | 3; 18 |  |
| lab far | main | 1.00 | 3.39 | 77 | 2374 | 505 | 97 | 264 | 0.01 | 2.8 | 26 | 2.2; 5.8 | 4; 14 |  |
| lab far | 0.2.0 | 1.00 | 2.90 | 82 | 1262 | 304 | 89 | 170 | 0.01 | 2.6 | 22 | 2.2; 5.6 | 4; 18 |  |
| lab | first | 1.56 | 99.83 | 2222 | 1185 | 2644 | 161 | 411 | 0.00 | 0.9 | 36 | 3.0; 6.7 | 8; 46 | replay equal, in 2.54 |
| lab | 0.2.0 | 1.00 | 0.00 | -4 | 137 | 104 | 87 | 169 | 0.00 | 2.5 | 22 | 2.5; 6.5 | 3; 28 | replay equal, in 0.78 |
| lab | main | 1.00 | 0.00 | -0 | 61 | 83 | 90 | 222 | 0.00 | 2.4 | 24 | 2.1; 4.5 | 3; 15 | replay equal, in 0.70 |
| lab | first | 1.78 | 99.50 | 3117 | 227 | 1407 | 164 | 420 | 0.00 | 0.9 | 37 | 2.8; 6.0 | 9; 34 | replay equal, in 1.73 |
| lab | 0.2.0 | 1.00 | 0.00 | -0 | 493 | 127 | 91 | 187 | 0.00 | 2.4 | 24 | 2.5; 6.0 | 4; 20 | replay equal, in 0.75 |
| lab | main | 1.00 | 0.00 | -3 | 126 | 87 | 91 | 222 | 0.00 | 2.3 | 24 | 2.1; 4.8 | 4; 17 | replay equal, in 0.70 |
| areas pace off copies 1 compute nodes 12 | main | 5.55 | 0.00 | 0 | 0 | 128 | 257 | 344 | 1.00 | 3.9 | 12 | 2.0; 4.0 | 1; 9 |  |
| areas pace off copies 1 compute nodes 22 | main | 6.29 | 0.00 | 0 | 0 | 136 | 292 | 574 | 1.00 | 3.5 | 22 | 2.0; 4.0 | 1; 11 |  |
| areas pace off copies 1 | main | 6.81 | 0.00 | 0 | 0 | 136 | 352 | 767 | 1.00 | 3.5 | 32 | 2.2; 4.3 | 2; 17 |  |
| areas pace off copies 1 compute nodes 16 | main | 5.11 | 0.00 | 0 | 0 | 124 | 264 | 444 | 1.00 | 3.9 | 16 | 2.0; 3.7 | 0; 11 |  |
| areas pace off copies 2 | main | 5.50 | 0.00 | 0 | 0 | 150 | 619 | 1801 | 0.00 | 3.7 | 38 | 3.3; 7.4 | 3; 41 |  |
| lab lost noreader | main | 1.00 | 0.01 | 0 | 69 | 167 | 91 | 230 | 0.01 | 2.7 | 24 | 2.1; 4.7 | 4; 21 |  |
| plastic60 lost noreader | main | 1.00 | 0.00 | -1 | 48 | 194 | 47 | 110 | 0.02 | 4.8 | 13 | 1.8; 3.8 | 2; 14 |  |
| lab lost noreader no reserves | main | 1.00 | 0.49 | 11 | 10 | 515 | 87 | 216 | 0.01 | 2.5 | 24 | 1.9; 3.8 | 2; 20 |  |
| plastic60 lost noreader no reserves | main | 1.00 | 0.05 | 1 | 19 | 447 | 49 | 109 | 0.02 | 3.0 | 13 | 2.0; 4.1 | 2; 14 |  |
| lab lost noreader | main | 1.00 | 0.65 | 4 | 36 | 249 | 91 | 232 | 0.01 | 2.4 | 24 | 2.3; 5.4 | 5; 32 |  |
| plastic60 lost noreader | main | 1.00 | 0.37 | 7 | 7 | 184 | 51 | 104 | 0.03 | 3.0 | 13 | 1.8; 3.8 | 2; 21 |  |
| lab lost noreader no reserves | main | 1.00 | 0.86 | 15 | 7 | 608 | 86 | 206 | 0.01 | 2.4 | 22 | 1.9; 4.6 | 2; 21 |  |
| plastic60 lost noreader no reserves | main | 1.00 | 0.12 | 3 | 25 | 366 | 48 | 116 | 0.02 | 3.1 | 13 | 2.0; 4.7 | 2; 28 |  |
| lab lost noreader | main | 1.00 | 0.50 | 5 | 3 | 234 | 92 | 226 | 0.02 | 2.4 | 24 | 2.1; 4.9 | 3; 23 |  |
| plastic60 lost noreader | main | 1.00 | 1.77 | 36 | 67 | 186 | 52 | 95 | 0.03 | 2.7 | 15 | 1.9; 4.1 | 2; 15 |  |
| lab lost noreader no reserves | main | 1.00 | 1.43 | 8 | 19 | 710 | 91 | 226 | 0.02 | 2.4 | 24 | 2.1; 4.7 | 4; 23 |  |
| plastic60 lost noreader no reserves | main | 1.00 | 0.11 | 35 | 65 | 400 | 51 | 99 | 0.02 | 2.9 | 13 | 2.0; 4.0 | 2; 13 |  |
| plastic lost noreader | main | 1.15 | 99.97 | 1823 | 111 | 210 | 182 | 308 | 0.15 | 4.9 | 38 | 2.9; 7.3 | 5; 28 |  |
| plastic lost noreader no reserves | main | 1.33 | 99.89 | 3941 | 11 | 136 | 179 | 317 | 0.10 | 3.3 | 38 | 2.0; 5.5 | 2; 21 |  |
| plastic lost noreader | main | 1.00 | 57.58 | 126 | 15 | 165 | 168 | 292 | 0.12 | 3.0 | 38 | 2.3; 6.2 | 2; 33 |  |
| plastic lost noreader no reserves | main | 1.18 | 99.88 | 2161 | 25 | 444 | 176 | 299 | 0.14 | 3.2 | 37 | 2.6; 7.0 | 5; 33 |  |

- **Against the first working commit,** `lab` went from 1.56 s a second and 161 cores to real time on 91, and its replay from 1.76 to 0.70. Against 0.2.0 it is level, and sends a third more messages.
- **Over 5 minutes** `lab` had 3.4% of its ticks late and 0.8% of its samples refused, against 2.9% and 0.4%. The rover's machine had 12% and 7% stolen. Neither build was ever over 82 ms late. That is one run each.
- **Replacing distant nodes sooner gains nothing.** `cerebellar` took 1.07, 1.07, 1.04 as it is, and 1.06, 1.10, 1.03 with `quick`. `mammal` took 1.07, 1.11, 1.14, and 1.07, 1.14, 1.09. `quick` moved about five times as many copies,
  and had far more samples refused, so it was not kept. My guess was wrong: in the fourth set's logs a spare's stolen time rose from 5% to 24% once it had the work, so the badness partly moves with the traffic.
- **Nor does less traffic.** Without reserves they took 1.09, 1.02, 1.08 and 1.12, 1.02, 1.10.
- **The multi-area model is bound by its slowest message in each tick.** On the planner's 32 machines it took 9.45 and 6.81, on 22 it took 6.29, on 16 5.98 and 5.11, and on 12 5.55. With a second sender it took 5.76 and 5.50.
  The planner keeps all machines when the work cannot fit real time, which is wrong here. Through the loss of one of 16 machines, 3 s took 10.39 s a second.
- **A loss outside a burst** left no tick of `lab` over 5 ms late in three runs with reserves. Without them the worst ticks were 8 to 15 ms late, but came before the loss, and readers waited three times as long.
- **A learning module's machine lost.** With 60,000 neurons a module, the run was on time again within a second, with and without reserves, and readers waited under 0.5 s. At full size it was late before the loss in all four runs.
  One with reserves was on time 3 s after it, and the other three never.
