# With two zones, a slow third member holds a stop up

- **Found by** a model, as tester `v-loss`.
- **How it showed.** The third member's syncs took 3.5 s, and the leader was paused for a moment. `stop` took 37 to over 90 s, or failed with "the leader does not answer this machine". 0.3.0 stopped within a second.
- **Cause,** by reading. A new leader counts only once the third member has synced, which is awaited so that a zone's loss takes nothing back. The stopping client takes it for one that it cannot hear, and deposes it again and again. After 10 s it turns to a founding, which waits for the slow disk too.
- **Tried, and taken out.** The client asked for no hand-over while that leader answered it. The deposing ended, but `stop` still took over 40 s in 2 of 4 runs. The likely reason is that the new leader and the end each wait for the slow disk, which together outlasts the 10 s of `await_stop`. So that wait would also have to go on while a leader answers.
- **Fix.** Both together, and only with members in two zones: while the elected leader answers, `stop` asks for no hand-over, and waits for the end for about a minute. The case then held in 4 of 4 runs, and in 0 of 6 before.
- **Open.** The stop still takes several of the slow syncs, which has come close to the case's 40 s. The wait for that member stays, since a shorter one lost saved ticks.
- **Tests.** `core/slow_third_member_holds_a_stop_up`, which may therefore still fail at times.
