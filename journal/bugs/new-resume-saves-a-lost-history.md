# After `stop` has given ticks up, `resume` saves blocks of the lost history

- **Found by** a model, as tester `operator`.
- **How it showed.** Two members lost their disks while the third was behind. A fourth node's blocks, computed from the lost samples, were saved as the resumed run's, and `verify` passed. If they were of the sensor's module, every `resume` failed.
- **Cause.** Only a node that missed a founding set later ticks aside, and only saved ones.
- **Fix.** A founding notes whether the members' logs showed everything. If not, each node cuts its module log back to the saved mark before it takes the new generation, and sets later chunks and snapshots aside. The whole old log stays in `module-log-earlier/`.
  If some module's state at the mark is on no node, the run cannot go on, and nothing is cut: the later chunks may be all that has the earlier ticks.
- **Test.** In `test_log_foundings.py`, `test_a_holder_that_is_ahead_of_the_one_log_left_drops_the_lost_history` and the next.
- **Cost.** A flag for each founding in the setup. Such a founding copies and rewrites the module logs that pass the mark.
