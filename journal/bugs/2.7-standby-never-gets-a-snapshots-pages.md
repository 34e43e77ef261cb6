# A standby never gets a snapshot's pages

- **Found by** a model, as tester `engine`.
- **How it showed.** With `--copies 1`, unpaced, the standby had none of 92 kept pages, and `verify` passed.
- **Cause.** It turned to every newer checkpoint before the first answer for the last had come, and nothing came back for a snapshot's pages.
- **Fix.** It stays with the checkpoint that it has begun until a holder denies a page, or none has answered for 5 s. Snapshots are completed and counted as in [2.11](2.11-snapshots-vanish.md).
- **Test.** `test_kept_snapshots.py::test_a_standby_gets_the_pages_of_every_snapshot`.
- **Cost.** The link carries every snapshot's pages.
