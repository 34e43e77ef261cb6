# Reading five inputs holds up to 85,536 ticks of them

- **Found by** a model, as tester `receipts`.
- **How it showed.** `export inputs --to 5` took 434 MB for a run of 60,000 ticks.
- **Cause.** The reader held every sample that a late marker could still precede.
- **Fix.** A second pass goes ahead for the markers alone, and only if the log has any. Samples wait for 256 ticks.
- **Test.** `test_reading_five_inputs_takes_no_more_memory_in_a_long_run`.
- **Cost.** A log with markers is read twice, as far as its last one.
