# 13.3 `run` and `resume` ended with status 0 while saved ticks were on no disk

- **Found by** models, as the testers of shared clusters, of keeping runs and of admitted issues.
- **How it showed:** the command printed its summary, at most with "only one copy", and `digest` then failed. A chunk that both holders had lost failed a live run. A finished replay could not be restored without its source.
- **Cause:** the command asked the leader, took no answer for "not short", and worded no copy as one. It left a finished run before the first survey. The command and the holder each left a lost chunk to the other. Only a local replay was known to be at its end.
- **Fix:** the command ends with the [check of the disks](../one-count-of-copies.md), which also makes holders doubt chunks that are gone. It recomputes what is lost, and otherwise fails and names it. A holder always gives a command 5 s to say that it recomputes. A replay that has saved its end needs no source.
- **Failed try:** holders that were still checking their pages counted as a loss, so `resume` recomputed two damaged states that the repair can mend. Such a loss no longer keeps the run from failing into that repair.
- **Not done:** a queued run may still take the nodes before the recomputing. The command then fails, and `resume` restores the record.
- **Tests:** the six scripts of 13.3 in `tests/cases`, and `test_resuming_a_finished_run_recomputes_a_chunk_that_its_holders_believe_they_have`.
- **Cost:** at each end the nodes read their logs and snapshots once. Resuming a finished run reads all of it. Without a command, a lost chunk fails the run 5 s later.
