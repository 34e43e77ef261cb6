# A resume loses its nodes to a waiter, or seats another run's node

- **Found by** a model, as tester `sharing`.
- **How it showed.** With one member dead and one restarted, `resume --without` either failed because a queued run had taken its nodes, or gave a seat to a node of another run and was then locked out.
- **Cause.** One survivor still called the run running, so the command neither held nodes nor kept off other runs'. And a node that had left its run for the founding called itself free.
- **Fix.** With `--without` the command always holds its nodes and keeps off the others. A node that a founding has taken out of a live run names that run until it is back, dismissed or the run is deleted.
- **Tests.** `sharing/queued_run_takes_the_nodes_of_a_resume`, `sharing/resume_gives_a_seat_to_another_runs_node`.
