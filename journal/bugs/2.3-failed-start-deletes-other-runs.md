# A start that fails deletes everything in `--out`

- **Found by** a model, as tester `review`.
- **How it showed.** While `run` waited 8 s for an absent cluster, notes and a whole finished run arrived in its folder. All went with it.
- **Cause.** `Undo` had its own idea of the run's files, namely all, although `delete` had been mended for the same mistake.
- **Fix.** One `OwnFiles` serves both. A file that has taken one of the run's own names during the trial is refused before anything is written, where it was overwritten.
- **Test.** `test_others_files.py::test_a_start_that_fails_takes_away_only_its_own_files`.
