# Another run's page passes `verify`, and is copied

- **Found by** a model, as tester `suspects`.
- **How it showed.** After one such page and the loss of the other holder, `verify` passed and the run could not be resumed.
- **Cause.** A page does not name its run, so that forks can take it as it is, and the scan accepted any intact one.
- **Fix.** The scan compares each page with the hash in the checkpoints of the disk's log and snapshots. That takes three reads of 16 bytes, and works for earlier runs too. A page that is copied for a tail is checked against that hash at both ends.
- **Test.** `test_copies.py::test_another_runs_page_does_not_pass_verify`, `test_faulty_files.py::test_verify_finds_another_runs_page_in_a_snapshot`.
- **Cost.** A look at a run with pages also reads its snapshots.
