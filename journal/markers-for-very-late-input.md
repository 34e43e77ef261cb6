# Markers for very late input

Every late sample is promised a marker. But a marker beside an accepted sample would contradict that sample's receipt, so the members must know that the tick is empty.
The ledger knows that for 14,000 stretches of ticks, or 9 minutes of a camera with 30 frames a second, and for 4,096 old interventions. Anything older got `RunError` and no marker.

| option | verdict |
|---|---|
| Keep all stretches | 216,000 more in each hour of that camera, in every snapshot. Snapshots must be bounded |
| Always write the marker, and let readers drop it | A repeat of an accepted sample would be told "late" |
| Search the log | Chosen |

Each member reads its own copy from the first entry, in the slices that a late run's backlog uses, and after that backlog. One pass serves all inputs that wait.
A marker may be anywhere after its tick, so bisection would save little: the inputs in question are the oldest. The search costs nothing until such an input comes.

## Why no marker follows the end

- A local run's nodes exit when it ends, so nobody could write one.
- Readers that follow a run finish at its end. A later marker would make their list of inputs differ from the stored one, and from a copy that `gather` has made.
- A run that has ended is read with any one member away. That is safe only because no input follows the end.

Such a sample is not late for a tick of the run: it comes to no run. It never acts, and its receipt raises `RunError` (`test_a_sample_that_comes_after_the_end_is_refused`).
A paced run waits 250 ms for each sensor's last sample, so a sender that is a little behind gets all its markers.
