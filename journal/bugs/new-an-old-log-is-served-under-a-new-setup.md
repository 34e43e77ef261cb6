# A given-up node served its old input log under the new setup

- **Found by** a model, as tester `core5`.
- **How it showed.** `export inputs` gave 1,000 abandoned samples with status 0 while the members restarted, and `verify` said for good that the copies differ.
- **Cause.** The repair gives a node that is no member the new setup, but no new log. Its answers bore the setup's generation, so the client cut nothing.
- **Fix.** A node gives and shows only those entries of its log that the setup's generation has inherited.
- **Test.** `test_the_old_log_of_a_given_up_machine_does_not_count_as_the_runs` shows `verify`. The export was checked with the tester's script only.
