# In C++, a step that was repeated after RunError was supplied twice

- **Found by** a model, as tester `clients`.
- **How it showed.** After a stop and a resume the repeated call began anew, in silence, and all later frames were shifted. After "no node answers" it threw `InputError`.
- **Cause.** The rule for repeating a step was written in the Python package only.
- **Fix.** `LastStep` and `Connection` hold the rule, and the package calls them. `go_on_from` hands the step to a local run's next connection.
- **Test.** `test_client_resumes.py::test_a_step_that_a_cpp_program_repeats_after_a_resume_is_supplied_once`, and Python's tests of repeated steps.
- **Cost.** Each step's samples are hashed once. Threads that call `step` on one connection take turns, as in Python.
