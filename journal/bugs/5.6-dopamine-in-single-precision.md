# `dopamine` stalled at a high level, and was off at high rates (K10)

- **Found by** a model, as tester `engine`; K10 by the independent check.
- **How it showed.** A level of 10¹¹ `w_max` taught a twentieth of what it should. Random networks at up to 1 kHz were up to 0.03 `w_max` off, 11 of 50 by 0.001 or more.
- **Cause.** The kernel is in single precision: its table was cut off at 10²⁰, and its exponential makes the rate of decay 4 × 10⁻⁵ off. Without the kernel, traces and eligibilities in floats still left 0.007. An eligibility is a small difference of large sums, which a later level may magnify without bound.
- **Fix.** [Numerics 2](numerics-2.md) computes all of the rule in double precision, on the scalar path. The same 50 networks are within 10⁻⁷. `tsodyks` had the same fault in its resources (6 × 10⁻⁴ at 1 kHz).
- **Test.** `test_dopamine_follows_its_equations_when_the_level_dwarfs_w_max`, `Dopamine.FollowsTheReferenceAtHighRatesAndGains`, `Tsodyks.FacilitatesSlowlyAtAHighRate`.
- **Cost.** 8 to 10 times the time from 9,600 synapses a channel on, and 12 bytes a synapse for 8. A kernel in double precision could win much of that back.
