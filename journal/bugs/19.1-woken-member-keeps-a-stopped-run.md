# A member that wakes keeps a stopped run for live (open)

- **Found by** a model, as tester `admitted`.
- **How it showed.** Two members came back with old disks while the third was paused, which is more than the manual allows. `stop --without` the third ended the run. Fifteen seconds after it woke, that node still refused a new run.
- **Cause,** by reading. The founding of that `stop` added no entry, so its end counts as one of the earlier generation. `Tenure::missed_end` then compares entries, and the woken node has more.
- **Why it is open.** It failed 3 of 3 times for its tester, and has held in every later try, so no fix could be checked. An end would have to name a founding without entries, and `generation_of` leaves those out on purpose, since they may have died halfway.
- **Tests.** `admitted/woken_node_refuses_runs_after_a_stop_without_an_entry`, which may fail.
