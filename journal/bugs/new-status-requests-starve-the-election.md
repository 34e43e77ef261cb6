# Clients' status requests kept the input log without a leader

- **Found by** a model, as tester `core`.
- **How it showed.** After a second crash, with large entries uncommitted, a member spent all its time on status requests, and the run stood for up to 100 s with all nodes up.
- **Cause.** Without a leader each answer decoded every uncommitted entry, and each client asks every 25 ms. That came with the rule for the input log.
- **Fix.** They are decoded once for each position of the log.
- **Test.** `RepeatedTestimony.DecodesAnUnchangedLogOnce`. The tester's script hits only now and then.
