# A large `set` made a narrow sensor's samples late

- **Found by** a model, as tester `core`.
- **How it showed.** In a paced run at 1 Gbit/s, one `set` of 15 MiB for a far tick made 32 of 477 samples late that were sent 200 ms early. 80 of 1.5 MiB took 44 s, for 3 s of wire.
- **Cause.** Interventions shared the narrow sensors' connections, and up to 32 MiB of them could queue there, however far their ticks were. They were also [sent again](new-repeated-frames-fill-the-link.md) to members that held them.
- **Fix.** Beside a narrow sensor, a paced run's interventions have connections of their own. Those for far ticks leave room for those that are due, as early samples do.
  Once they came faster, 6 of the 80 were refused for lack of room: a member counted twice those that the log had taken since its last poll. It now lets go of those first.
- **Tests.** `test_a_sample_does_not_wait_for_a_large_intervention`, `Sending.AnInterventionThatIsDueDoesNotQueueBehindThoseForFarTicks`, `InterventionSealerTest.OneThatHasJustBeenLoggedTakesItsRoomOnlyOnce`.
- **Cost.** One more thread, and one more connection to each node, for each client of such a run. An intervention can still wait for one large one that is already on its way.
