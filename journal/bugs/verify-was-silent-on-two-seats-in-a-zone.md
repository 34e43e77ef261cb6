# `verify` said nothing of two seats in one zone

- **How it showed.** Once, for an earlier run on a shared cluster.
- **Cause.** For a run that has ended, `verify` tried to spread the seats, and was silent whenever that failed. It also gave up at once if there was no leader while a node was still in the run, as one that has just come back is.
- **Fix.** It waits for that node to leave, and always names a zone that keeps two seats. It still passes, since the run is whole without that zone.
- **Test.** `test_verify_waits_for_the_seat_of_an_ended_run_to_go_back` has the warning. The race was found by reading, and has no test.
