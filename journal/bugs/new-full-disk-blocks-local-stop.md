# One full disk fails `stop` of a crashed local run, and then `resume`

- **Found by** a model, as tester `operator`.
- **How it showed.** Both commands ended with "No space left on device".
- **Cause.** The founding on local disks let the first failed write end the command, when other members already had the new generation.
- **Fix.** It takes the steps of a cluster's founding, and goes on, or begins again, without a disk that fails.
- **Test.** `test_one_full_disk_blocks_neither_stop_nor_resume_of_a_crashed_local_run`.
- **Cost.** One more write of the log in a local founding.
