# One loss stalls a run that was resumed beside a retired member

- **Found by** a model, as tester `judges`, from `myelin_sim --commands --seed 9100083`, and then on the real programs.
- **How it shows.** Of four nodes, a member is retired, and `verify` passes. The fourth node is down when `resume` begins. Later the leader's disk is emptied, and both come back.
  The run waits for the input log with all nodes up. Nothing is lost, and a second `resume` goes on.
- **Cause.** Only two nodes answer the `resume`, so the third seat stays with the retired member, as `status` shows before and after. The log is then on two machines, and on one after
  the loss, which elects no leader. The tester took the silent node to have the seat, but `choose_members` seats no silent node that was not a member.
- **Fix.** When the log has had no leader for 5 s, with one member retired and one without it, and the rule still holds, `resume` founds it anew and goes on, as a second `resume` would.
  Giving the seat to the silent node instead would stall the run at any restart of a member while that node is down.
- **Test.** `test_a_run_goes_on_after_one_loss_beside_a_node_that_was_down_for_its_resume`.
- **Cost.** The run pauses for that long, and gets a new clock. If its command has been ended, it still waits for another.
