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
It is **not** in the product, and waits on the branch `plan-for-bad-weather`: with longer hops the search also empties nodes, and fills others past the half that the plan is to leave.

## More departures, again

With the cheaper kernel I expected three departures to gain a quarter, since a hop then waits for one tick's computing and not three. Switched within unpaced runs on Zen 4, they changed the pace by −5% (±4) for 38% more messages.
Only for the links in loops of reach 6, they changed it by 0 (±3) for 19% more. The branch `tried-departures` has both.
