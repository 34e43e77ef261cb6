# One full disk beside an absent outsider, and `resume` was refused

- **Found by** a model, as tester `founding`. It came with 491aaf1.
- **How it showed.** The resume of a finished run with a sensor failed with "its input log has been founded anew since", though no founding was completed. Beside an absent outsider it was also silent for 12 s, where it had taken 2.
- **Cause.** The member that was to have the first seed stored the new setup, and had no room for the log. The next plan found that no founding was needed, and that node refused the old generation.
  And once a large log had been fetched, a node that had never answered got the 10 s of a busy one.
- **Fix.** A command that has begun a founding completes one, under a higher number. Only a node that has answered gets the longer wait.
- **Test.** `test_a_finished_run_resumes_beside_a_full_disk_and_an_absent_outsider`. The wait has none, since only time shows it.
