# `status` does not say what a `resume` waits for

**Found by** a model, as a lead. Another model reproduced it.

- **How it showed.** With both holders of a module down, `resume` waited in the phase `preparing`, and `status --json` had `waiting: null`.
- **Cause.** `waiting` was worked out only for a run that is running.
- **Fix.** While preparing, it names a module that has no sound computing holder with the saved state.
- **Test.** `test_status_names_the_module_that_a_resume_waits_for`.
