# `resume` lets an old disk vote (K4)

- **Found by** a model, from the manual's own caveat. Tester `rule` then showed a backup that is copied over the files, and one that 0.1.0 wrote.
- **How it showed.** Published ticks were replaced while the machine that had them was booting.
- **Cause.** After 3 s the command vouched for any two members.
- **Fix.** It vouches only as [the rule](1-which-log-is-the-runs.md) allows, which recognises a restored file. A new file shows by its inode and time of birth. An overwritten one shows by its time of change, which no program can set:
  each record has the disk's time. A log of 0.1.0 has neither, and shows if it has changed later than it was written.
- **Test.** `test_log_going_on.py::test_resume_does_not_let_an_old_disk_outvote_a_slow_machine`; in `test_log_rule.py`, `test_a_restored_disk_is_recognised_though_no_command_saw_the_later_ticks` and
  `test_a_backup_that_is_copied_over_a_nodes_files_is_recognised`; and `LogFileOnDisk.*`.
- **Cost.** Two calls for the file's times with each sync of the input log, and a field in each record. After `chmod`, `chown` or a hard link, a log does not count beside a silent member until it has been admitted again.

## What no rule can mend

The members are a, b and c.

1. All lose power. c is gone for good.
2. All lose power. Images are taken of a's disk and the run's folder. a and c resume, save ticks and lose power. The images are put back, and c is slow to boot.

a, b and the folder have the same blocks in both, and c is silent in both. In 1 the promises say that readers read and `resume` goes on, so in 2 they do too. With one disk set back and one member silent,
the two that wrote must share *two* disks with the two that are read, and that takes a fourth member. Other listed nodes are no help, since a and c must be able to go on while those are down. When they are up and know of more, the rule doubts, as it does for a folder that is not as old.
A log of 0.1.0 that is copied with fresh times is the same case: nothing in it says which file it was, or when.

**Mended in 0.3.0.** No disk is trusted: going on takes [all three members](../all-three-members.md). `test_old_disks.py` has the history.
