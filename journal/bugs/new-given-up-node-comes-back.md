# A node that was given up comes back with other ticks

- **Found by** a model, as tester `operator`, as a lead.
- **How it showed.** Its chunks of the dropped history could be read, and copied, as the run's.
- **Cause.** Nothing said where the two histories part.
- **Fix.** The setup lists what each founding took over. Clients take no later item from a node that missed it, the repair does not count its files, and it sets them aside on entering.
- **Test.** `test_log_rule.py::test_a_machine_that_was_given_up_and_comes_back_changes_no_tick`.
