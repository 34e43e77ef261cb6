# In C++, a step that ended unseen was supplied again after a local resume

- **Found by** a model, by reading, and then shown on real nodes.
- **How it showed.** A local run's nodes were paused for a minute, so a step threw "no node answers". It then completed. After a stop, a resume and `go_on_from`, the repeated call ended at tick 600, not 400.
- **Cause.** `go_on_from` handed on only a step in which the run had ended. One that was complete but not taken stayed with the old connection.
- **Fix.** `Steps::untaken_step` gives the place of any step that was admitted and not taken.
- **Test.** `test_client_resumes.py::test_a_cpp_step_that_ended_unseen_is_not_supplied_again_after_a_local_resume`. It takes a minute, since the client waits that long.
- **Cost.** None.
