# The view and its metrics counted samples past the saved ticks

- **Found by** a model, as tester `clients`.
- **How it showed.** `report` had 200 samples, and `/metrics` 1,100.
- **Cause.** They gave the ledger's totals. Only `report` had been mended for 3.9.
- **Fix.** The view, which reads the log anyway, takes off those of unsaved ticks.
- **Test.** `test_the_view_counts_only_the_inputs_of_saved_ticks`.
- **Cost.** The two figures are 0 until the view has read the log, and stand still while it is behind.
