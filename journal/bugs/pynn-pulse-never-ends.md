# A pulse that ends with `run()` flows on

- **Found by** a model, as tester `u-clients`.
- **How it showed.** A `StepCurrentSource` that got new times kept the current of a pulse that had just ended. It came with the fix for [new times](pynn-new-times-drop-the-current.md).
- **Cause.** It kept the value of the step before the present one.
- **Fix.** It keeps that of the present step.
- **Test.** `pynn_pulse_that_ends_with_the_run_never_ends`, against NEST.
- **Cost.** None.
