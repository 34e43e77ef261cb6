# A surviving command resumed a log that had been set back

- **Found by** a model, as tester `admitted`.
- **How it showed:** After two old disks, a holder that was away brought ticks of lost samples into the record, with status 0.
- **Cause:** The command ordered the resume from the leader's word alone, and only holders that answered were checked.
- **Fix:** It orders none while the leader has fewer saved ticks than it has seen itself, and notes its mark in the folder.
- **Test:** `admitted/lost_history_comes_back_under_a_surviving_command`.
- **Cost and limits:** It does not help if the command saw none of the lost ticks. A founding at every such restart would, but is a larger change.

## A failed try

The command asked for a founding whenever it met a halted run with sensors while a node without a seat was away. The script then held twice, because `run` failed in place of resuming.
But a sound run failed in the same way: four nodes lost power and only the three members came back, from which the command now goes on to the end. It was not kept.
Only `resume` can found a log and begin again. `run` would have to do so while it keeps its clients.

It does so now, [in that one case](../old-disks-and-old-files.md#a-lost-history-under-a-surviving-command). The test is `test_lost_histories.py`.
