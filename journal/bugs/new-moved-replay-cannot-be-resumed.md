# A moved replay cannot be resumed or repaired

- **Found by** a model, as tester `tools`.
- **How it showed.** After the folder with a run and its replay was renamed, `resume` failed, also where nothing was left to feed.
- **Cause.** The source was known only by its absolute path, and always opened.
- **Fix.** The way from the replay to its source is kept too, and either must lead to the same run. A replay that is at its end needs no source.
- **Test.** `test_other_runs.py::test_a_replay_moves_with_its_source_and_is_repaired_without_it`.
