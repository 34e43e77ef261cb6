# One hung disk stops an unpaced run for good

- **Found by** a model, as tester `disks`; its relatives as tester `core`.
- **How it showed.** Nothing was saved, spares stood idle, and no node was named. In a paced run the node "was back" after 10 s, and a second hung disk went unnoticed.
- **Cause.** Only the leader judged a disk, by the run's clock and a punctual twin. A call that never returns is no error.
- **Fix.** The node times each call to its disk (`DiskWatch`). Past 4 s its input log stops voting and leading; past 5 s it reports trouble, as for a full disk, and tells commands to do without it.
  The second in between leaves no leader to move modules when all disks stall together. Slow calls that return, and large ones, raise the limit, and a pause of the process does not count.
- **Test.** Those with `hang` or `hung` in `test_one_bad_disk.py`, and `DiskWatchTest` for disks that are only slow.
- **Cost.** Without a punctual paced run saving waits 5 s, against 0.75 s for a dead node. A sound disk that stalls for longer loses its modules until 2 s after it answers. One more `stat` for each read.
