# Ends of different generations were compared by their entries

- **Found by** a tester, which is a model, on real nodes.
- **How it showed.** A machine that had been given up with `--without` came back with a longer input log than the run's. If it had an end of that log, the resumed run let go of the cluster: a second `run` was accepted, and the first stood still.
  If it had only been paused, it took the run's shorter end for an old one, and refused every new run until it was restarted.
- **Cause.** `Ended` named no generation, so `Tenure` took the end with more entries for the later.
- **Fix.** Its envelope has the generation that added the end's last entry, and a node compares that with the same of its own progress first. The setup's generation would not do: that of a founding which died halfway is higher than the live run's.
- **Test.** `tests/regressions/test_ends_of_other_generations.py`.
- **Cost.** A node reads a run's setup when it first tells of an end.
- **Left.** By reading: a `stop` whose founding only commits a stop that the log had already adds no entry, so that end is still compared by entries.
