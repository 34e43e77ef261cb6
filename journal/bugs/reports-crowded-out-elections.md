# In a heavy overload, reports crowded out the input log's elections

- **Found by** a model, as a tester. `lab --neurons 2000 --brains 4` on six nodes that share one core had no leader for up to 39 s. Nothing was lost.
- **Cause.** Members read reports more slowly than they came, so up to 2 MB lay unread on each connection, ahead of the election's messages. The saved mark then moved rarely, and rare moves make a report name more blocks.
- **Wrong guess.** The calmer elections seemed to be the cause. 8ab08e9c has the same queues and also loses its leader. Why it saved more was not traced.
- **Tried, in f6f58158.** A node whose reports are long unanswered sends fewer, down to one in 300 ms, and names 256 blocks in each instead of up to 8,192.
- **Fix.** [Receipts for reports](../overloaded-runs.md), tested by `ReportFlowTest`.
- **The first try was taken back.** With it, `myelin_sim --mode series --seed 1` saved nothing for 800 ms after a kill, and without it that seed passes.
  Whether the change caused that gap, or only shifted the seed onto an older fault, is not traced.

| on a busy machine | ticks saved in 60 s |
|---|---|
| 8ab08e9c | 1,408; 1,536; 1,600 |
| without the change | 896; 576 |
| only fewer reports | 1,056 |
| only shorter reports | 960 |
| both | 3,648; 3,776; 2,432 |
