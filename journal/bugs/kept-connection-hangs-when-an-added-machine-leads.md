# A kept connection's step hung when a machine that had been added led

- **Found by** a tester, which is a model, on real nodes.
- **How it showed.** A lock-step run was stopped, a machine replaced, and the run resumed. Once the new machine led, `step` on the old connection neither returned nor raised.
- **Cause.** The client has no address for that machine, and dropped its number from statuses, with the whole list of members. So it never asked for a hand-over. In lock-step only the leader answers, and the followers' statuses kept the time-out away.
- **Fix.** The client keeps the leader's number and the members that it knows, and asks those to take the lead. If it reaches none of them, a step that has waited 60 s raises, and says to connect again.
- **Test.** `tests/regressions/test_added_leaders.py`, and `AddedNodes` in `tests/unit/client`.
- **Left.** A connection still reaches no added machine, since all its state is sized by the setup that it began with. `test_a_kept_connection_steps_on_when_every_machine_has_been_replaced` is expected to fail.
