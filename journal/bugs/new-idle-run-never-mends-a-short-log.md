# A waiting run never mends a log that has lost its end

- **Found by** a model, as tester `t-core`.
- **How it showed.** While a lock-step run waited for its robot, `verify` named the same single copies for good.
- **Cause.** A live run moves on while its disk is read, so the node excused a shortfall of up to a chunk.
- **Fix.** The node notes what it has synced before the reading begins, and excuses none of that.
- **Test.** `idle_run_never_mends_a_short_module_log`.
- **Cost.** None.
