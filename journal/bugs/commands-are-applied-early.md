# Commands were applied before their time

- **Seen.** The manual's loop, the MuJoCo example and the paced rover applied an actuator's value 5 to 8 ticks before it was due, and by another amount under load. The tutorial's cart and the C++ loop ran that far ahead of the clock.
- **Cause.** Modules compute up to the lead ahead, and a stream gives each value as it comes. Each loop took the last that had come.
- **Fix.** `now()` gives the newest that is due, and the loops use it. The rover queues what comes, and a tick's move takes only earlier ticks' values. It still waits for none and sends each sample as its tick begins. In lock-step its lag of 32 ticks was always due, so those drives keep their bits.
- **Test.** `test_the_wheels_follow_no_value_before_it_is_due` and `test_now_is_never_early_and_at_gives_any_tick`.
