# One hung disk hangs the commands on a local run (open)

- **Found by** a model, as a developer, in trying each command beside a bad disk.
- **How it shows.** `digest` does not end, and says nothing, while the calls to one node's data folder hang.
- **Cause.** A command reads and writes a local run's data folders itself, on its own thread, and only nodes time their calls.
- **Fix.** None was tried. Those calls would have to be made on a thread that can be left behind.
- **Test.** `test_a_local_run_is_read_beside_a_hung_disk`, which is expected to fail.
