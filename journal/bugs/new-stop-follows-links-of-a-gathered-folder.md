# `stop` writes through links if the folder calls itself gathered

- **Found by** a model, as tester `guards`.
- **How it showed.** With `gathered` in `run.json`, `stop` wrote an outcome and a log outside the folder.
- **Cause.** The nodes' folders were checked only if the run had nodes to start.
- **Fix.** They are checked in every local folder.
- **Test.** `test_received_folder.py::test_nothing_is_written_through_a_link`.
