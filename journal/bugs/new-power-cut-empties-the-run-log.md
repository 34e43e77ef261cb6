# A power cut empties `run.log` and the rover's path

- **Found by** a model, as tester `core`.
- **How it showed.** After `run` had exited 0, a power cut left zeros in `rover_path.csv` and nothing in `run.log`.
- **Cause.** Neither was ever synced.
- **Fix.** Both are synced at each write.
- **Test.** `test_other_systems.py::test_the_run_log_and_the_rovers_path_are_synced`.
- **Cost.** The command waits for a sync at each line of its log.
