# Planning for bad weather

## The problem

On three sets of Zen 4 machines, most late ticks of `lab` hung on loops of reach 6 that the plan itself had cut. In one run with 120,000 neurons a module, all three visual areas of one nucleus lay on other machines, though the four would have filled half of one.
The survey had found round trips of about 2 ms, at which such a cut is nearly free. Under load their median was 4.1 to 5.8 ms, and 7 to 8 on the worst machines.

## Options

The planner was given made-up surveys of 36 machines as uneven as those, three for each of two seeds of `lab`. The [model of staggered cuts](staggered-cuts.md) then timed each plan on even machines. The figures are means:

| cores a region | the search takes a hop as | loops of reach 6 that are cut | ms a tick at 1.3 ms a hop | at 2.5 ms |
|---|---|---|---|---|
| 0.9 | surveyed | 1.7 | 0.65 | 0.86 |
| | twice that | 1.0 | 0.65 | 0.85 |
| 1.5 | surveyed | 4.5 | 0.92 | 0.99 |
| | twice that | 1.8 | 0.92 | 0.98 |

With more even surveys, twice the hop cost up to 0.05 in calm weather and gained up to 0.05 in bad. Three times the hop was no better, and nor was a search that accepts ten times worse steps.

The pace hardly shows it, since that model has no bad machines, but each cut loop is two more pairs of machines that must not turn bad together.
It is **not** in the product: with longer hops the search also empties nodes, and fills others past the half that the plan is to leave.

## A price for each cut loop

The pace is nearly that of the one tightest loop, so once one must be cut the others are almost free. Late ticks add up instead. So the search now adds a risk for each loop of two or three links, and leaves the pace and the loads' prices as they were.

Trying every partition gives the fewest loops of reach 6 that `lab` must cut. With four modules to a node that is none for seeds 1 to 5, and one for seed 11. With three it is two, and three for seeds 4 and 11.

`placement_bench --machines 36 --spread 0.3 --headroom --paced 9000` played each plan in weather that changes every 300 ticks, without a controller. The figures are means over seeds 1, 2, 3 and 11 and six sets of machines, or five for the anatomies.
The constants were chosen on these same cases. They are from just before the last change, which made the choice of departures less eager.

| | cut loops: before; now; fewest | late, %: before; now | messages a tick |
|---|---|---|---|
| 1.05 cores a module, a round trip of 2 ms | 2.0; 0.4; 0.25 | 2.8; 1.9 | 211; 210 |
| 1.5 cores | 5.1; 2.5; 2.25 | 17.4; 14.2 | 283; 280 |
| 1.2 cores, a round trip of 3 ms | 1.9; 0.5; 0.25 | **16.0; 18.4** | 216; 215 |
| `cerebellar` in 25 cores | 35; 18 | 1.5; 1.2 | with the next row, 107; 121 |
| `mammal` in 25 cores | 52; 15 | 4.8; 4.8 | |

So the cuts are near the fewest, and in that model they gain less than I had expected, since a whole group of four fills its node. On 36 real Zen 5 machines the plan cut no loop of reach 6, and with `--stay` 0.056% were late in one run of 50 s.

| what each part gave | |
|---|---|
| the price alone | an eighth fewer cuts. One module at a time cannot carry a group to another node |
| moving groups, and tolerating a seventh of a cut in the first steps | the rest. With 400 modules there are too few steps to recover from that tolerance, so they do without |
| ten times the steps | hardly fewer cuts |
| a price of 2 to 3 times as much | nodes of 85% and more, and up to four times the late ticks |
| a risk that follows each node's load, and one for full nodes | no gain, and more cuts. It is on the branch `tried-exposure-with-loads` |
| departures | with fewer cuts, the plan chose one departure for `cerebellar`, and 10% of ticks were late, not 1%. I first blamed the loads. The choice now counts the riskiest loop |

### Remembered round trips

A node could remember its round trip, but a spare has none. In 518 figures from the controller's logs on real machines, the delay followed the lost time (r = 0.90): it was 0.2 ms at 12%, 1.5 at 22% and 3.5 at 32%.
Lost time is remembered already, so the plan now takes a hop's delay from that by this curve. What that gains has not been measured.

## More departures, again

With the cheaper kernel I expected three departures to gain a quarter, since a hop then waits for one tick's computing and not three. Switched within unpaced runs on Zen 4, they changed the pace by −5% (±4) for 38% more messages.
Only for the links in loops of reach 6, they changed it by 0 (±3) for 19% more. The branch `tried-departures` has both.
