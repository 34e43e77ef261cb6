# A client that is cut from the leader keeps a wrong clock, never starts, or calls a halted run running

- **Found by** a model, as tester `y-clients`.
- **How it showed.** After a suspend its `tick()` stayed 2 s behind. With one member in reach, `ticks()` neither yielded nor raised. `status` said `running` after every node had restarted. A `run` with one member in reach said that nothing was saved.
- **Cause.** Each took the leader's own answer, or that of both followers.
- **Fix.** After 2 s without the leader, a client takes the time from a follower that names one. One such follower lets it start, and keeps a command from advising `--without`. `status` says `halted` if both follow a leader and no node has the clock.
- **Test.** `robot_cut_from_the_leader_never_corrects_its_clock`, `robot_that_reaches_one_member_never_starts`, `command_that_reaches_one_member_says_nothing_is_saved` and `status_cut_from_the_leader_calls_a_halted_run_running`.
- **Cost.** Such a client's clock has the follower's error as well as its own.
