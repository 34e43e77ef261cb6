# In a heavy overload, reports crowded out the input log's elections

- **Found by** a model, as a tester. `lab --neurons 2000 --brains 4` on six nodes that share one core had no leader for up to 39 s. Nothing was lost.
- **Cause.** Members read reports more slowly than they came, so up to 2 MB lay unread on each connection, ahead of the election's messages. The saved mark then moved rarely, and rare moves make a report name more blocks.
- **Wrong guess.** The calmer elections seemed to be the cause. 8ab08e9c has the same queues and also loses its leader. Why it saved more was not traced.
- **Fix.** A node whose reports are long unanswered sends fewer, down to one in 300 ms, and names 256 blocks in each instead of up to 8,192.
- **Test.** `Relayed.ReportsLessWhileAnswersAreLongOverdue`.

| on a busy machine | ticks saved in 60 s |
|---|---|
| 8ab08e9c | 1,408; 1,536; 1,600 |
| before the fix | 896; 576 |
| only fewer reports | 1,056 |
| only shorter reports | 960 |
| both | 3,648; 3,776; 2,432 |
