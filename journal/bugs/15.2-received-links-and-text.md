# Readers write through a link, and received text steers the terminal

- **Found by** a model, as tester `limits`.
- **How it showed.** `status` wrote `kept.log` behind a linked `input-log`. Escape sequences in paths and keys came out raw in refusals.
- **Cause.** The readers' one write had no check, and each message had to escape its own parts.
- **Fix.** A log is copied only to a place that no link leads to. Every error, in commands and in Python, has its control characters spelt out where it is printed, as do the texts of `status`, `report`, `verify` and `gather`.
- **Test.** The two scripts in `limits/`, and `test_received_folder.py`.
- **Cost.** Readers of such a folder do without entries that only one disk has.
