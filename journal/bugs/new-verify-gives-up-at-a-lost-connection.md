# One lost connection made `verify` say that no good copy is left

- **Found by** a model, as tester `pieces`.
- **How it showed.** A reset during a check of over 2 s gave status 1 for an intact run.
- **Cause.** Once no awaited node was connected, the command waited 2 s more, also for one that was back and had begun anew.
- **Fix.** A node that comes back gets its full time again, up to 20 times.
- **Test.** `test_verify_goes_on_after_a_lost_connection`.
