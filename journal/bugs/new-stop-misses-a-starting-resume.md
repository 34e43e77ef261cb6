# `stop` exited 0 while a `resume` was starting, and the run went on

- **Found by** a model, from a tester's untried lead.
- **How it showed.** A run had finished at tick 500. `stop`, given just after `resume`, said "stopped at saved tick 500". Three seconds later the run had saved over 3,000, locally and on a cluster.
- **Cause.** `stop` spoke only to the nodes, which still had the old end.
- **Fix.** It first appends a line to the `.lock` of a command that has claimed the folder. A `resume` that finds it before the run is under way ends as on Ctrl-C, once the log has a leader.
- **Test.** `test_what_stop_ends.py::test_stop_ends_a_resume_that_is_still_starting`.
- **Cost.** None.
- **Left.** A `stop` still counts as having come first if the `resume` has not claimed the folder yet, if it goes by another folder or by the id, or if it cannot write the file.
