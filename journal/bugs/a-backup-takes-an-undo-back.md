# A backup from before `reclaim --undo` takes it back (open)

- **Found by** a model, as tester `y-loss`.
- **How it showed.** One node was restored from such a backup. All others followed it and set 7,900 saved ticks aside, and readers got the rest with status 0.
- **Cause.** The undo left no trace, and the highest generation that has had a leader counts.
- **Fix.** In part: a disk notes the undone generation, and gives no ticks up to it. `verify` fails, and emptying the restored node brought all 9,000 ticks back. That did not mend the readers, who still follow the highest generation. Next to try: found a generation that overrules the undone one.
- **Test.** `one_backup_takes_an_undo_back`, marked as open. `test_a_stop_that_gave_good_disks_up_is_undone` checks that the ticks stay.
- **Cost.** None.
