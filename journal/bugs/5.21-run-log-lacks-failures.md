# `run.log` lacks failures

- **Found by** a model, as testers `wire` and `receipts`.
- **How it showed.** A node's failure was missing behind a slow link, and when it fell between two commands.
- **Cause.** The command read the whole input log for its notes, camera frames and all, from where it joined and as far as it got.
- **Fix.** The ledger keeps the last 4,096 notes, and members tell them in their status. `run`, `resume` and `stop` write those that the file lacks.
- **Test.** `test_run_log.py`.
- **Cost.** A field at the end of the log's snapshot, and three in the protocol. Notes from before an earlier release's last snapshot are only in `export events`.
