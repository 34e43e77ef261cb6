# The price of a packet

## The problem

Round trips on ordinary machines grow from 2 ms to between 4 and 8 under the full `lab`, and I had [put that down to the hosts](hedged-slices.md#wrong-guesses), since no priority changed it.
But on one set of 36 Zen 4 machines, within ten minutes, they followed the run's own messages:

| `lab` | messages a tick | median round trip, ms |
|---|---|---|
| one copy | 104 | 1.8 |
| 120,000 neurons a module | 206 | 2.6 |
| on 30 machines | 286 | 2.8 |
| as planned, twice | 339, 356 | 3.6, 4.8 |
| spread evenly, twice | 367, 370 | 4.1, 4.1 |

Those runs also differ in their bytes and their busy cores, so they do not say what to cut.

## The measurement

A bare program on 26 of those machines sent UDP packets to all the others, and timed a ping every 3 ms. All changed their load together each second, through 14 settings, four times over.
The figures are the median machine's median round trip, in ms:

| packets that a machine sends in a ms | idle cores | seven threads, 70% busy |
|---|---|---|
| none | 1.6 | 2.3 |
| 3 | | 2.5 |
| 6, of 300 or 1,300 bytes | 1.8 | 3.1, 2.9 |
| 12, of 300 or 1,300 bytes | 2.4, 2.3 | 3.8, 3.8 |
| 12, to 4 peers and not 24 | | 3.0 |
| 12, sent as 36 in every third ms | | 3.7 |

## What follows

Bytes are free, and each packet in a ms adds 0.13 ms to every round trip. About half of that goes with the number of peers. So a tighter encoding gains only where it saves a packet,
and a second sender for each link, which is there to cut the tail of the delay, lengthens its median. The guess that the hosts alone set the delay was wrong by about half.
