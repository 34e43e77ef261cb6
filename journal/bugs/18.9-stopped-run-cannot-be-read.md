# A stopped run could not be read

- **Found by** a model, as tester `admitted`.
- **How it showed:** Readers refused after a stop on one disk, or beside a paused local node.
- **Cause:** Nothing bore the end out, and the paused node kept its lock.
- **Fix:** The folder notes such a stop, and its end moves past the entries that a reader adopts from that disk. A local `stop` ends orphaned nodes that do not answer.
- **Test:** `admitted/run_stopped_without_*`, `admitted/readers_fail_after_stop_*`.
- **Cost and limits:** Another copy of the folder needs its own `stop`.
