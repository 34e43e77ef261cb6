# Computing twice only where there is room

This was [deleted](bad-weather.md#what-went-and-what-stayed) after 0.3.0.

## The problem

Two computing copies of a brain that learns need all the threads there are. One copy would keep pace, but has no twin to hide a failure.

## Options

| | |
|---|---|
| let the second copy follow, as in a burst, at any load over 80% | It keeps its engine, but takes memory bandwidth whenever a thread is free, and nobody could say which modules have a second opinion. Not built |
| **mark it in the placement as one that only stores** | Chosen. It is then a standby, whose path works with pages, and it returns by a checkpoint as a follower does. The balance of leads chooses which copy it is |

## A machine's loss under each

The simulation's `burst` cluster with 12 static modules, changed in a trial build to have no burst and a higher load. A machine loses power 5 s in. Three seeds each.
Building a module takes no time there, and no module has pages, so a real loss under `auto` costs more.

| load with two copies | `--copies` | late before the loss, ms | worst after it, ms | ticks until on time |
|---|---|---|---|---|
| 85% | 2 | no | none late | 0 |
| 85% | auto | no | 316, 905, 175 | 1,523, 4,403, 1,465 |
| 120% | 2 | 919, 353, 502 | 958, 657, 620 | over 14,803, 7,827, 14,297 |
| 120% | auto | no | 648, 1,195, 352 | 6,899, 9,299, 3,705 |

## The default

It stays 2. At 85% two copies keep pace and hide a loss wholly, and `auto` gives that up for nothing. At 120% only `auto` keeps pace. That also suggests that 80% is too early to stop a copy on quiet machines.
I kept it, since it is the load at which modules move too, and noisy machines are late well before 100%.

Real machines then spoke against `auto` more strongly. On 35 noisy ones, a third of which had 20 to 70% stolen, the full `lab --plastic` took 2.70 s a second with two copies, 4.49 with `auto` and 4.54 with one.
That was one run each, and the last two had a node that hung. Machines were under half busy: the slowest one set the pace, and no twin hid it.
A storing copy of a large learning module took [11 s to take over](reserves-with-pages.md).

Copies used to return as soon as their nodes had room, which a late run's waiting nodes always seem to have. They now also wait for eight periods on time.
