# `resume` made a reader of a stopped local run call the record lost

- **Found by** a model, as tester `operator`.
- **How it showed.** `export` or `gather` failed with "no node has a good copy" when the run was extended meanwhile.
- **Cause.** The reader noted once where the blocks lay in the module logs, and starting nodes rewrite those.
- **Fix.** A read that finds nothing looks again if the segments have changed, and then in the chunk.
- **Test.** `test_a_reader_goes_on_while_its_run_is_resumed`.
- **Cost.** A listing of one folder for each read that misses.
