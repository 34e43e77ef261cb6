# `replay` does not start the nodes, and two other refusals

- **Found by** models, as testers `operator` and `review`.
- **How it showed.** After `cluster down`, `replay` said that no node answers. An ordinary user could not gather a read-only run. A replay under a Latin-1 path died.
- **Cause.** The source was read before any node was started. `copy_file` kept the mode, and the sync then could not open the copy. `run.json` replaced bytes that are not UTF-8.
- **Fix.** `replay`, `fork` and `resume` of a replay first start the nodes of both runs. Descriptive files are written afresh. Such a path is stored as an array of its bytes, also for the key and the cluster file.
- **Test.** `test_a_replay_starts_the_nodes`, `test_a_read_only_run_can_be_gathered`, `test_a_path_that_is_not_utf8_is_replayed_or_refused`.
