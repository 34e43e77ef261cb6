# After `chmod -R` on stopped nodes, runs are refused while one member is away (open)

- **Found by** a model, as a tester.
- **How it shows.** Readers and `resume` name the silent member, and say that the others may have lost the ends of their logs. `chown -R` and `cp -al` do the same.
- **Cause.** A log whose time of change is later than its last record counts as torn. That is how a backup shows that `cp -a` has put over the file.
- **Not mended.** Such a backup has the same inode, content and times as a log of that age whose mode was changed. Only the absent member can tell them apart, so any answer without it could drop saved ticks.
- **Test.** `test_a_run_is_read_without_one_member_after_the_modes_of_its_files_have_changed`, expected to fail.

**Mended in 0.3.0.** File times are [no longer looked at](../all-three-members.md).
