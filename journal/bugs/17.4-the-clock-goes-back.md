# A client's clock went back, and `now()` was early

- **Found by** a model, as tester `admitted`.
- **How it showed.** On a busy link `tick()` went back by up to 10, and 120 of 24,000 ticks had an older offer than their newest. After a resume `now()` was up to 81 ms early.
- **Cause.** A better round trip moved the estimate back, past ticks whose offers had left. After a resume the tick is held at the saved mark until the new clock reaches it, and `now()` went by that.
- **Fix.** `SteadyClock` runs at half speed until the estimate has caught up, and an offer keeps the tick in which it was made. The restored assertion also showed that a first offer was overwritten in the next tick if the session's thread had not yet run. At a resume `now()` keeps the value that it has given, and a first one waits for the clock. Going by the clock alone, the first try, gave a robot 100 ms of old commands again (`now_goes_back_after_a_resume`). An earlier try stopped the clock, which a slow first answer froze for half its trip; that answer now counts for at most 25 ms of way back.
- **Test.** `SteadyClock.*` and `Offering.ACorrectionOfTheClockGivesNoTickASecondEnd`; the cases `log_has_a_ticks_older_offer` and `now_is_early_after_a_resume`. `test_robot_calls.py` has its two strict assertions back.
- **Cost.** Over a round trip of more than 50 ms, a new connection's clock is behind until its second answer.
