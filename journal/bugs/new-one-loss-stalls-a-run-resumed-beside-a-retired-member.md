# One loss stalls a run that was resumed beside a retired member (open)

- **Found by** a model, as tester `judges`, from `myelin_sim --commands --seed 9100083`, and then on the real programs.
- **How it shows.** Of four nodes, a member is retired, and `verify` passes. The fourth node is down when `resume` begins. Later the leader's disk is emptied, and both come back.
  The run waits for the input log with all nodes up. Nothing is lost, and a second `resume` goes on.
- **Cause.** Only two nodes answer the `resume`, so the third seat stays with the retired member, as `status` shows before and after. The log is then on two machines, and on one after
  the loss, which elects no leader. The tester took the silent node to have the seat, but `choose_members` seats no silent node that was not a member.
- **Not mended.** Giving the seat to the silent node would leave it without a log just the same. A mend has to let the only holder go on, or found the log anew while the run goes,
  which changes the rule for foundings. That was not tried, for lack of time.
- **Test.** `test_a_run_goes_on_after_one_loss_beside_a_node_that_was_down_for_its_resume`, expected to fail.
