# Disks that the operator had given up passed for a rival history

- **Found by** a model, in the existing tests, after the fix of 12.2.
- **How it showed:** A node that returned after `--without` blocked all readers, or its history won over the `stop` that had given it up.
- **Cause:** No founding recorded which other generations its command knew of, and a node's status left out that a founding was lossy.
- **Fix:** `Founding::overruled`, which the planner fills only if each node of that generation answers or is named. Inferring it from a gap in the numbers was rejected, since dead attempts leave gaps too.
- **Test:** `test_given_up_histories.py`, `test_log_foundings.py`, `QuorumTest.AHistoryThatTheOperatorHasOverruledIsNoRival`.
- **Cost and limits:** One optional field in the setup, in store format 5.
