# `verify` passed before an ended run's seat had gone back

- **Found by** a model, as a tester, which wiped three zones in turn, each as soon as `verify` passed.
- **How it showed.** Readers refused the run, and asked for `--without` twice. Nothing was lost.
- **Cause.** The copies of a returning zone are made in under a second, and its seat goes back after two. `verify` minds the seats only of a run that is not over.
- **Fix.** It waits up to 10 s for a seat that is due. Failing would be wrong, since a run whose zones were edited keeps its seats until it is resumed.
- **Test.** `test_verify_waits_for_the_seat_of_an_ended_run_to_go_back`.
- **Left.** A run that another has followed has no leader, so its seats stay. When a zone with all three came back from an old image, `resume` refused the run. Emptying that zone's disks made it whole again.
