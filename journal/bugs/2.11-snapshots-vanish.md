# Snapshots vanish while `verify` passes

- **Found by** a model, as tester `suspects`, and `wire` for `gather`.
- **How it showed.** A local run on a slow disk ended without 25 of 40 snapshots, and their queue failed a cluster's next run. A damaged page was dropped. `gather` over 20 Mbit/s brought none.
- **Cause.** Snapshots were queued without a bound and written once, by whoever had the ticks. Nothing fetched one in a live run, or counted them. `gather` heard only whole messages, and took a silent node for one without snapshots.
- **Fix.** A snapshot stays in the module log until its file is durable, and one is written at a time. Holders check theirs, and fetch files and pages from each other. The scan of a stored run writes those that are only in a log, and a local run ends with that repair. `verify` counts whole copies, and names those lost everywhere. `gather` counts bytes as signs of life, tries again, and names what it leaves out.
- **Test.** `test_kept_snapshots.py`, and the tests of snapshots in `test_faulty_files.py`. The simulation waits for `verify`, and so for snapshots.
- **Cost.** A disk that cannot keep up with the snapshots slows the run, and a local command ends later. A snapshot over 512 MiB that a holder lacks is copied only after the run, and `verify` fails until then. `FileId` has a kind more.
