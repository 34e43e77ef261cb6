# The demo and `report` told of a drive that the run did not have

- **Found by** a model, as a tester, whose script is lost. Another found these cases from its hint.
- **How it showed.** After Ctrl-C in an outage, the demo said "12.4 m in 1.1 s" and 2 collisions, where the saved ticks had 2.2 m and none.
  After a rover was killed, `report` had 2,830 samples sent, 3,259 accepted and 24 late, where the log had 535 late.
  After Ctrl-C in an unpaced run of 1,568 ticks, it had 1,683 accepted and a gap of 52 ticks, where there was none.
- **Cause.** The demo printed the rover's last figures and whole path. `report` took only the accepted samples from the log, and only in a paced run. An unpaced rover kept no marks to go back by.
- **Fix.** Both go back to the last saved mark, at any pace. `report` takes the late samples from the log too, and counts at least the logged ones as sent.
- **Test.** `test_closing_reports.py`.
- **Cost.** None.
- **Left.** `rover.json` itself still has only the answers that the rover heard, as the manual says.
- **A bug of the fix**, found by a model, as tester `answers5`. For 500 ticks of an unpaced fork of a paced drive, `report` had 548 samples sent, 500 accepted and none late.
  The rover counted from the waypoint before the fork. It now counts samples from `from_tick`, and `report` takes at most one for each saved tick from its count.
  Test: `test_an_unpaced_fork_counts_its_samples_from_where_it_forks`.
- **Its relatives.** Such a fork's `distance_m`, `contact_ticks` and `actuator_ticks` began at that waypoint too, and now begin at `from_tick` (`test_a_forks_rover_counts_only_from_where_it_forks`).
  After a stop, `report` counted actuator values of unsaved ticks, and gave a pose up to 49 ticks old. It now caps the count, and the rover keeps a mark at the end of each block, where a stop ends.
