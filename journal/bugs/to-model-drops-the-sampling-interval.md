# to_model() drops the sampling interval

- **Found by** a model, as a tester of the clients.
- **How it showed.** Intervals of 2.5 and 10 ms both became 0.5.
- **Cause.** It took the common stride that a live trial thins out afterwards.
- **Fix.** Each probe gets its population's interval.
- **Test.** `outside/to_model_ignores_the_sampling_interval`.
- **Cost.** None.
