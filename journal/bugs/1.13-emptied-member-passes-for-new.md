# An emptied member passes for a new one

- **Found by** a model, as tester `ends`.
- **How it showed.** `resume` computed 2,500 saved ticks anew.
- **Cause.** A blank member could be vouched for if a stale one called it the newcomer.
- **Fix.** Only an intact log can be vouched for, and every node begins with an empty one.
- **Test.** `test_log_going_on.py::test_an_emptied_member_does_not_pass_for_a_newcomer`, and `Recovery.AnEmptiedMemberDoesNotPassForTheNewOneThatItOnceWas`.
- **Cost.** A new member that has no log from the run's start must be admitted before it counts.
