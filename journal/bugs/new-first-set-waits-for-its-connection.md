# A new connection's first `set` could be late

- **Found by** a model, as tester `steps`. It came with ed53588.
- **How it showed.** Just after `wait_until_running()`, a `set` for the present tick was late and the sample after it accepted, in 10 of 400 connections.
- **Cause.** Interventions and wide sensors have connections of their own, and the wait did not include those.
- **Fix.** It waits for them too, for up to 1 s.
- **Test.** None in the project: the race is a few milliseconds wide, and only time shows it.
