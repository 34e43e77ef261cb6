# A restarted member accepts late interventions

- **Found by** a model, as tester `history`.
- **How it showed.** Lesions that were sent 100 ms after their deadlines acted, in about one restart of the members in seven.
- **Cause.** Until a member had read its log, it took the run for not yet started, and any intervention for punctual. See [3.4](3.4-refused-intervention-acts.md).
- **Fix.** A member keeps each offer's time of arrival, and judges it once it has the clock.
- **Tests.** `test_a_restarted_member_accepts_no_late_intervention`, `InterventionSealerTest.OneThatCameBeforeTheMemberKnewThePhaseIsJudgedByItsArrival`.
- **Cost.** None.
