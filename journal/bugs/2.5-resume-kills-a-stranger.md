# `resume` kills whoever has a lock under `logs/`

- **Found by** a model, as tester `stress`.
- **How it showed.** A robot's program with an SQLite transaction in `logs/robot.db` got SIGTERM. Through a link, so did any process with a lock anywhere.
- **Cause.** Any lock on any entry of `logs/` was taken to mark an orphan of the run. `stop` and `cluster down` shared the code.
- **Fix.** Only the run's own logs are looked at, and the holder's standard error must be that very file in that very folder. That also spares the original's nodes when a hard-linked copy is resumed.
- **Test.** `test_others_files.py::test_resume_ends_no_stranger_that_has_a_lock_among_the_logs`.
