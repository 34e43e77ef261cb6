# Silence passed for a run that is not going

- **Found by** a model, as tester `views` and `erasing`.
- **How it showed:** A cut-off `run`, or `delete`, erased a live run.
- **Cause:** Neither asked for evidence.
- **Fix:** Both ask the nodes afresh, and erase nothing while silent nodes could have the run.
- **Test:** `views/cut_off_command_*`, `erasing/delete_erases_*`.
- **Cost and limits:** `delete` may refuse with two nodes down.
