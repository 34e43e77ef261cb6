# Module logs that lacked different segments did not mend each other without a leader

- **Found by** a model, by reading, and then shown on real nodes.
- **How it showed.** After a power cut one holder lacked its first segment, the other's last was cut, and the third member stayed away. `verify` kept saying that no good copy was left of ticks 5,024 to 5,999.
  `digest` could read them, but each part was on one disk only. With a flipped bit in place of the cut, or with a leader, the logs were mended.
- **Cause.** For an unfinished run, `keep_only_pooling` dropped the orders to pool fragments unless some log showed damage. A missing or short segment shows none.
- **Fix.** The condition is gone. Fragments are still pooled only if no disk has the module's whole tail, and never for a live run.
- **Test.** `test_mending.py::test_logs_of_a_run_without_a_leader_that_lack_different_segments_mend_each_other`.
- **Cost.** None that was seen.
- **Left.** With a missing first segment and a cut last one, a `resume` right after all nodes' start once failed for want of a good copy, and then went on by itself. A step in that time raised `RunError`.
