# `stop` exited 0 while a `resume` was starting, and the run went on

- **Found by** a model, from a tester's untried lead.
- **How it showed.** A run had finished at tick 500. `stop`, given just after `resume`, said "stopped at saved tick 500". Three seconds later the run had saved over 3,000, locally and on a cluster.
- **Cause.** `stop` spoke only to the nodes, which still had the old end.
- **Fix.** It first appends a line to the `.lock` of a command that has claimed the folder. A `resume` that finds it before the run is under way ends as on Ctrl-C, once the log has a leader.
- **Test.** `test_what_stop_ends.py::test_stop_ends_a_resume_that_is_still_starting`.
- **Cost.** None.
- **That was not enough.** The `resume` claims the folder only after it has read the disks, and a `stop` from another copy of the folder never reached it.
- **Second fix.** A `resume` first of all locks `.resume-lock`, which now takes the line. On a cluster, `stop` also sends `CallOff`, and each node's status says how long ago that came.
  The `resume` compares that with its own age, so no clocks need agree. It takes two nodes' word, as one may have been paused and read an earlier `stop` late.
- **Not chosen.** The kernel's start time of the process would cover its first milliseconds too. But a shell that runs `stop; resume` becomes the `resume`, which would then look older than the `stop`.
- **Tests.** The same test with `[copy]`, and `test_stop_ends_a_resume_that_has_yet_to_claim_the_folder`.
