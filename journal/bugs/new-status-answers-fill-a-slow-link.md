# Status answers filled a slow link, so `verify` failed and `gather` all but hung

- **Found by** a model, as tester `pieces`.
- **How it showed.** With 1,000 modules at 5 Mbit/s, `verify` called an intact run damaged, and `gather` of 1.3 MB had not ended after 200 s.
- **Cause.** A client asked every 25 ms, answered or not, and the status of a run that stands still has a digest for each module. Since the fix of 6.1 a node also drops an inspection while much is waiting for that client.
- **Fix.** From 100 such digests on, a client waits for each answer, and then for eight times as long as it took, up to 1 s.
- **Test.** `test_a_run_of_many_modules_is_verified_and_gathered_over_a_slow_link`.
- **Cost.** Over a slow link, a client of such a run hears of a resume up to 1 s later.
- **Open.** Tester `mends` found the same below 100 modules, where statuses are still asked for whether or not the last has come (`test_a_run_on_many_nodes_is_verified_over_a_slow_link`, expected to fail). No fix was tried.
