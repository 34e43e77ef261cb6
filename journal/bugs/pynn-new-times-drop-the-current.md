# New times switch a StepCurrentSource off

- **Found by** a model, as a tester of the clients.
- **How it showed.** A current stopped until the first new time, where NEST keeps it.
- **Cause.** The course was made from the new times alone.
- **Fix.** It begins with the current that was last delivered.
- **Test.** `outside/pynn_new_step_times_drop_the_flowing_current`.
- **Cost.** None.
