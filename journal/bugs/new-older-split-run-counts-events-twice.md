# A resumed older run counts one tick's events twice

- **Found by** a model, as tester `numbers`, in the fix for numerics 2.
- **How it showed.** `report` gave 1,700 `synaptic_events` where 87aed61 gave 1,280.
- **Cause.** Counting by the whole projection moved a part's count by a tick, under numerics 1 too.
- **Fix.** Numerics 1 counts by part, as it did.
- **Test.** `OlderRuns.CountAPartsEventsInTheTickThatTheyAlwaysDid`.
