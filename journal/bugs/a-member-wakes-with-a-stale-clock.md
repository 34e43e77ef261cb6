# A member that wakes from a suspend vouches for late samples, or sets the clock back

- **Found by** a model, as tester `y-clients`.
- **How it showed.** With both followers suspended for 2 s, samples that left 200 ms late were accepted. A woken follower that took over set the run back by 1.5 s, and its late ticks were no overruns.
- **Cause.** Only the tick path noticed a suspend.
- **Fix.** A follower forgets the run's clock when it wakes, and learns it as after a restart. Adding the time slept was rejected: a laptop that slept as a whole would be hours late. A leader that sleeps keeps its clock for that reason, unless it then finds itself deposed.
- **First try.** The clock was forgotten outright. Tester `z-fix` halted a run with that, by suspending the whole machine during a take-over. Now a leader goes back to the doubted clock if no node has another. It also set a robot's clock back through a follower that answered before it had noticed its suspend, so a client ignores a follower's reading that lags.
- **Left.** If the leader and a follower are suspended together, the run's clock still goes back.
- **Test.** `InputLogMember.ThatFollowsForgetsTheClockInASuspend`. `suspend_in_a_take_over_halts_the_run` and `View.CutFromTheLeaderItGoesByAFollowersClockUnlessThatLags`. Four more scripts in `tests/cases/clocks/` judge by time, and run with `TIMED=1`.
- **Cost.** Two readings of a clock for each poll and each message of samples.
