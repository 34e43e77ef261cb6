# A module's last holder that is cut only from the leader stops the run

- **Found by** a model, as tester `links`. 87aed61 has it too.
- **How it showed.** Both holders died, and one returned with its link to the leader down. It was called silent, and nothing was saved until the link was back. Nothing is lost.
- **Cause.** The leader judges by what reaches itself, `BrokenLinks::observe` skips nodes that are not up, and only a client can ask for a `HandOver`.
- **Fix.** If saving stands still, a member that hears such a holder asks the leader to hand over (`BrokenLinks::should_lead`).
- **Test.** `test_bad_links.py::test_a_last_holder_that_is_cut_only_from_the_leader_carries_the_run`.
- **Cost.** None, unless the holder hears no member: the lead then moves every few seconds, in a run that is not saving anyway.
