# A stop did without a member that an old file had retired

- **Found by** a model, as tester `u-loss`.
- **How it showed:** After a power cut, `cluster up` with an old file, one old disk and a plain `stop` gave 6,000 saved ticks up.
- **Cause:** A retired member passed for the one lost disk, and an old disk shows no sign.
- **Fix:** A halted run's member that neither the folder nor the file knows must be named. Asking that for every retired member was tried, and broke the promise that a run resumes after a machine is replaced.
- **Test:** `FoundingAnew.AHaltedRunsMemberThatTheCommandHasNotHeardOfMustBeNamed`.

## If the folder knows that member

- **Fix:** It must be named too if another member's disk shows that it was set back: its log is behind, and it lacks blocks that the newest log says it has synced.
- **Test:** `test_a_plain_stop_beside_an_old_disk_keeps_what_a_retired_member_has[older]`.
- **Cost:** A member whose module log is damaged, beside a retired one, may now take `--without`.
- **Limits:** No fix is possible for a backup that is no older than the other member's log (`[as old]`). The two disks then have the same bytes as after a power cut at that moment, from which a run must resume once a dead machine is retired.
  A member that holds no module shows no sign either. `reclaim --undo` is the way back.
