# The sensor path under noise, beside 0.2.0

`benchmarks/sensor_path.py NOISE --ticks 13000` drives the rover with `lab --neurons 2000` on four nodes, with a round trip of about 3.4 ms between them and none to the rover.
These are the ranges of three rounds on eight cores of a virtual AMD EPYC, with the data folders in memory.
The build was on the way to 0.3.0. Version 0.2.0 ran in turn, and is in brackets.

| noise | samples refused | late ticks | of those, by the input log | worst, ms |
|---|---|---|---|---|
| `none` | 0 to 3 (2 to 3) | 0 to 50 (0 to 73) | 0 (0) | 5 (8) |
| `together`: all nodes stop for 12 ms in each second | 0 to 1 (109 to 152) | 361 to 491 (461 to 940) | 0 (183 to 511) | 15 (45) |
| `machines`: each node stops for a twentieth of its time | 0 (11 to 14) | 321 to 446 (355 to 574) | 0 to 40 (69 to 250) | 14 (37) |
| the same with `--lead 13` | 0 (13 to 24) | 11 to 97 (179 to 292) | 2 to 38 (44 to 192) | 11 (16) |
| `threads`: each node's own thread stops for a quarter of its time | 0 (182 to 208) | 368 to 791 (751 to 1,316) | 368 to 789 (745 to 1,313) | 17 (27) |
| the same with `--lead 13` | 0 (164 to 220) | 299 to 522 (654 to 1,205) | 298 to 522 (654 to 1,205) | 26 (21) |

A longer lead hides the stalls of modules, but not those of the log, since a seal cannot come before its samples.
On separate virtual machines with a round trip of 1.9 ms, a seal reached its module 4 to 5 ms after its first tick began, and within about 8 ms at p99.
