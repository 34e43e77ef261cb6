# A value that is written into a `StepCurrentSource` is not injected

- **Found by** a model, as tester `t-clients`.
- **How it showed.** After a run, `source.amplitudes[1] = 0.7` read back as 0.7, but the old value was injected.
- **Cause.** The waveform was kept until the next `set_parameters`.
- **Fix.** Each run compares the arrays with those that were last set.
- **Test.** `test_a_value_that_is_written_into_a_step_source_is_injected`.
- **Cost.** A copy of the arrays, and a comparison for each run.
