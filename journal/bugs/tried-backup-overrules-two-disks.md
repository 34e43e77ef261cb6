# One node from a tried backup overruled two good disks

- **Found by** a model, as testers `t-loss` and `u-loss`.
- **How it showed:** A copy of a run was resumed or stopped, and one node was later restored from it. Its history replaced the run's.
- **Cause:** The copy has the run's id, so its ballots and generations passed for later ones.
- **Fix:** `QuorumCheck::contradicts_the_newest` names the conflict, and readers and commands refuse, also with `--to`.
- **Test:** `test_tried_backups.py`, `QuorumTest.ALongerLogIsNoContinuationIfItsClockBeganBeforeTheOthersEnd`.

## A copy that was resumed again past the original's end

- **Cause:** Only the last clocks can be compared, and those had saved no tick in common.
- **Fix:** All three members sync a reopening. So if two have the same end, and the third alone has a clock that began past it, either both disks are old or the third is from a copy. That is named as a conflict too.
- **Test:** `[resumed past the end]`, and `QuorumTest.OneLogWhoseClockBeganPastTheEndOfBothOthersOverrulesNeither`.
- **Cost:** Two disks from a backup that is two resumes old now take the operator's choice. So may two from before the last resume of a paced run with sensors.
- **Limits:** A copy still passes for a continuation if its last resume began at the very tick of that end, or if the original is halted. One resume after a backup of two disks gives the same marks.
  Telling them apart takes a list of all clocks in the log's snapshot, which is a new stored format.
