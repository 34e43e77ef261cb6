# Reading five inputs holds a minute of them, if they are late

- **Found by** a model, as tester `samples`.
- **How it showed.** With samples 300 to 600 ticks late, `export inputs --to 5` took up to 478 MB.
- **Cause.** All that lagged over 256 ticks was taken by the pass that goes 85,536 ticks ahead.
- **Fix.** A pass in between takes what lags up to 4,096 ticks. The same export takes about 200 MB.
  The passes that go ahead keep 16 MB of values. Of other samples they note the place, and these are read again, 16 MB at a time, when they are due.
- **Test.** `test_reading_five_late_inputs_does_not_hold_a_minute_of_them`, and `test_late_inputs_that_do_not_fit_in_memory_at_once_are_read_with_their_own_values`.
- **Cost.** A log with late markers is read once more, and one with many very late ones again. If those came in no order, that is once for each 16 MB of them.
