# Synced records at a log's end vanish without a warning (K6)

- **Found by** a model, in the independent check. [1.14](1.14-zeroed-end-loses-steps.md) mended a bad last record of an input log.
- **An input log that is cut at a record's end** read as whole. It now shows by [its time of change](1.3-resume-lets-an-old-disk-vote.md), and counts as torn. Test: `LogFileOnDisk.OneThatHasChangedSinceItsLastRecordMayHaveLostItsEnd`.
- **Zeros at a module log's end** are the same bytes as a write that a power cut left empty, so the file cannot say which it is. Nothing depends on that: the input log has the saved mark and its digests, and a copy that falls short of it
  is a lost copy. `verify` says so, and with both lost, readers and `resume` refuse. No change was needed. Test: `test_log_outages.py::test_zeros_at_the_end_of_a_module_log_count_as_a_lost_copy`.
- **A sound disk that is called damaged** after a power cut loses nothing: its log is read up to that place and beyond, and then repaired.
