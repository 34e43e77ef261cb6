# A resume for the saved ticks never ends

- **Found by** a model, as tester `u-core`.
- **How it showed.** In lock-step with one of two programs ahead, `resume --ticks SAVED` printed "saved 120 of 120 ticks" for ever. It came with the fix of 14.4.
- **Cause.** A run finished only once all sensors were sealed to its end, and nobody supplied the other program's ticks.
- **Fix.** A run whose end was saved for the program that is ahead finishes, as it does at a stop.
- **Test.** `resume_for_the_saved_ticks_hangs_with_two_programs`.
- **Cost.** None.
