# `resume` of a long finished local run exits 0 beside a lost chunk

- **Found by** a model, as tester `u-loss`.
- **How it showed.** With a late chunk damaged on both holders, it printed its summary and recomputed nothing.
- **Cause.** It took the word of a look that reads for 3 s, and ignored what the repair then found.
- **Fix.** If the repair leaves a part without a copy, the nodes are started, and the command recomputes it or fails.
- **Test.** `resume_exits_0_beside_damage_that_it_had_no_time_for`.
- **Cost.** None.
