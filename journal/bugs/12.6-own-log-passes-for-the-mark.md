# A node took its old log for the saved mark

- **Found by** a model, as tester `core`.
- **How it showed:** It removed blocks that its twin needed.
- **Cause:** Its own log gave it a clock, which passed for word from a leader.
- **Fix:** The module log drops such blocks only under a leader.
- **Test:** `core/short_input_log_*`.
- **Cost and limits:** Damaged segments stay until then.
