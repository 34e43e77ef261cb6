# A new sampling interval thins a recording, and `to_file` with a Neo IO writes nothing

- **Found by** a model, as tester `pynn`.
- **How it showed.** 101 samples became 11. No file was written. Of two names for one file, the last replaced the other's data.
- **Cause.** A trial had one interval, the last. PyNN's own `record()` registers only strings.
- **Fix.** Each piece keeps its interval, and a signal has their greatest common divisor, with NaN between. Any Neo IO is registered, and files are told apart by their real paths.
- **Tests.** `tests/regressions/test_pynn_scripts.py` and `test_pynn_networks.py`.
- **Cost.** None.
