# `report` blames the input log for a dead node

- **Found by** a model, as tester `clocks`.
- **How it showed.** With `--copies 1`, all 800 late ticks of a take-over went to `slow_input_log`.
- **Cause.** The new holder waited a moment for its feed. A feed is charged with all that was lost since the tick before, which the dead node had finished on time.
- **Fix.** A copy's first tick past its log names a feed or link only if it waited for at least half of its lateness. Capping every charge at the wait would be wrong for links, whose loss counts from the sender's tick.
- **Test.** `report_blames_the_input_log_for_a_dead_node` and `AFeedIsNotToBlameForTheTimeBeforeATakeOver`.
- **Cost.** None.
