# Reading five inputs holds a minute of them, if they are late

- **Found by** a model, as tester `samples`.
- **How it showed.** With samples 300 to 600 ticks late, `export inputs --to 5` took up to 478 MB.
- **Cause.** All that lagged over 256 ticks was taken by the pass that goes 85,536 ticks ahead.
- **Fix.** A pass in between takes what lags up to 4,096 ticks. The same export takes about 200 MB.
- **Test.** `test_reading_five_late_inputs_does_not_hold_a_minute_of_them`.
- **Cost.** A log with late markers is read once more.
- **Still open.** Samples that lag by more are held as before.
