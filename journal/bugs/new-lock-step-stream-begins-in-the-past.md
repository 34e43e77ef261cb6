# In lock-step, an actuator's stream began in the past

- **Found by** a model, as a tester of the clients.
- **How it showed.** A stream "from now" gave values that were 20 to 120 ticks old, depending on timing.
- **Cause.** Without a clock it began at the saved mark of the last status.
- **Fix.** It begins at `tick()`.
- **Test.** The case `lockstep_actuator_stream_begins_in_the_past`.
- **Cost.** Opening one waits for the run's first word.
