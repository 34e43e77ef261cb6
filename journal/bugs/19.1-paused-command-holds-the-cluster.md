# A paused command holds an idle cluster for ten minutes

- **Found by** a model, as tester `limits`.
- **How it showed.** Ctrl-Z on a `fork` that was copying its past kept every other command waiting for 600 s.
- **Cause.** A command did not ask again once it had its nodes, so its lease had to cover any start.
- **Fix.** A thread renews the place twice a second, and the lease is 5 s. A command that wakes to find its nodes taken is refused by them.
- **Tests.** `CommandQueueTest.ACommandThatIsPausedWhileStartingIsPassedToo`, `limits/paused_command_holds_the_cluster_for_ten_minutes`.
