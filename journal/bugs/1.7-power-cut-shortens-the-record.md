# After a power cut two members give fewer ticks than readers had

- **Found by** a model, as tester `operator`, and `disks`.
- **How it showed.** 300 of 400 saved ticks, with status 0.
- **Cause.** Readers went by commit marks, though the absent member may have had the second vote.
- **Fix.** Readers of a local run that lacks a log adopt the entries past the mark. On a cluster they doubt while a member is silent. Once it is retired, the other two elect a leader, which commits them.
- **Test.** `test_log_readers.py::test_a_power_cut_does_not_shorten_the_record`, and the next one there.
