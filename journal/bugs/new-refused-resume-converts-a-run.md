# A refused `resume` converts an older run

- **Found by** a model, as tester `guards`, in the fix for earlier programs.
- **How it showed.** After `resume --ticks 10` was refused, 87aed61 could no longer read its own run. On a cluster that was not yet upgraded, no release could.
- **Cause.** The setup was rewritten in format 3 before anything was checked.
- **Fix.** It is rewritten just before a local run's nodes start. A cluster's folder needs none of it, since the nodes refuse another release.
- **Test.** `test_formats.py::test_a_new_or_resumed_run_is_in_a_format_that_earlier_programs_refuse`.
