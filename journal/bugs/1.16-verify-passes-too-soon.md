# `verify` passes though the run would not survive a loss

- **Found by** a model, as tester `ends`, and `suspects`.
- **How it showed.** A refilled member could not resume the run, and a crashed local run passed with two members.
- **Cause.** The repair's copy could never vote, and local runs skipped the check.
- **Fix.** The repair admits a copy that lacks nothing, and `verify` waits for that. Local runs get the check.
- **Test.** `test_log_going_on.py::test_a_verified_run_resumes_without_one_machine_after_a_repair`, and the next one there.
