# A run never began when one founder returned before the other had stored its log

- **Found by** `test_a_run_starts_though_one_founder_is_down_and_another_dies_before_it_has_a_log`, on a slow machine.
- **Cause.** A founder that has restarted may vote only if the one other founder says that the log has not begun. That one was still syncing, and had said nothing. The command opened the restarted node
  without a vote, and never asked again. Starving the processors did not show it in 24 runs. A delay of 0.3 s in the other founder's syncs did at once. Our first guess, a node that returned too late, was the opposite.
- **Fix.** The command holds back the second `Open` until the other founder has told of its log, refused the run or lost its connection.
