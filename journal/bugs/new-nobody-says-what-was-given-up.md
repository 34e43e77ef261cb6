# Only a node's own log said that it had ticks which were given up, and Python could not give one up

- **Found by** a model, as a developer, against the design of [the rule](1-which-log-is-the-runs.md).
- **How it showed.** A machine came back after `--without`, and no command told of its ticks. Python's `resume` raised an error that named an option which it lacked.
- **Fix.** The node notes it in an empty file, and `status`, `verify`, `run` and `resume` name it. Python has `without=`, and `myelin.stop`.
- **Test.** In `test_log_foundings.py`, `test_the_commands_say_that_a_machine_is_back_with_ticks_that_were_given_up` and `test_python_can_give_a_machine_up`.
