# Slow disks start no run, and commands fail in a passing stall

- **Found by** a model, as tester `stalls`. The fix of 7.3 caused it.
- **How it showed.** With syncs of 1.5 s, `run` failed with "its disk does not answer". While all disks stalled for 10 s, `stop` failed, or named too early a tick and offered `--without` for sound members, and `delete` failed though the nodes deleted the run.
- **Cause.** The watch timed a whole `replace`, with all its syncs, as one call. And an overdue node told commands to do without it, whether or not enough others were left.
- **Fix.** Each system call that returns counts as progress; large reads and writes go in pieces of 1 MiB, and folders are made one by one. Removing a whole folder is not timed.
  An overdue node only says so, and the command decides: it does without the node if the others suffice, and otherwise names the disks and waits as long as before 7.3. That holds for `run`, `resume`, `stop`, `delete`, `fork` and `gather`; `verify` waits without a line. An overdue node sends no holdings, so it is silent and never empty.
- **Test.** `test_slow_and_stalled_disks.py`, `DiskWatchTest`, `RefounderTest`. `test_a_start_names_the_members_whose_disks_hang` expected the failure, and now expects the line and the wait.
- **Cost.** A start with two hung members waits until Ctrl-C. A node whose disk hangs only once a `stop` or `resume` has given it an order is waited for 30 s. One more field in a catalog.
  One sync shows no progress, so it is still overdue if it is slower than 20 MB/s by more than 5 s.
