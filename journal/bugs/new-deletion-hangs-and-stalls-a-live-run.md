# A deletion waits unnamed for a hung disk, and stalls a live run

- **Found by** a model, as tester.
- **How it showed.** With one disk hung in the removal, `delete` was silent for 60 s and then said "deleted", without naming the node. A live run stood still while slow disks removed another run.
- **Cause.** Removing a folder was not timed, and took place on the disk lane that writes a live run's chunks and pages.
- **Fix.** That lane only stores the deletion and removes the setup. The lane of low priority removes the rest, and each call is timed.
  `delete` counts the machines that have stored the deletion, and after its 60 s names those that are still removing.
- **Test.** The last two in `test_deletions.py`.
- **Cost.** A disk that is too full to store the deletion still makes room on the live run's lane.
