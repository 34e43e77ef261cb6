# `resume` lets an old disk vote

- **Found by** a model, from the manual's own caveat.
- **How it showed.** Published ticks were replaced while the machine that had them was booting.
- **Cause.** After 3 s the command vouched for any two members.
- **Fix.** It vouches only as [the rule](1-which-log-is-the-runs.md) allows, which recognises a restored file.
- **Test.** `test_log_going_on.py::test_resume_does_not_let_an_old_disk_outvote_a_slow_machine`, and `test_log_rule.py::test_a_restored_disk_is_recognised_though_no_command_saw_the_later_ticks`.
- **Cost.** A disk that is set back block by block, or overwritten in place, still passes if no command saw the later ticks.
