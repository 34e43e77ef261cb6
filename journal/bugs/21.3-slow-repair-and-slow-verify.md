# 21.3 A repair waits for 40 s, and `verify` stalls a holder (open)

- **Found by** a model, as tester `admitted`.
- **How it showed.** Beside a live run, a stored run's lost chunk kept one copy for about 45 s. While `verify` read slow snapshot files, a learning holder wrote no pages, and was taken for failed.
- **Cause.** By reading: each look at a stored run reads its module log, which counts against the repair's 16 MB/s. The scan for `verify` opens every snapshot in one job, on the lane that writes pages.
- **Fix.** None was tried, for want of time. The scan would have to be cut into jobs, and still see the logs before the chunks.
- **Test.** `repair_waits_beside_a_live_run` and `slow_snapshot_read_stalls_a_learning_holder`, both expected to fail.
- **Cost.** None.
