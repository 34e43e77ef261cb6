# The patrol of a stored run gets the next run's holders killed for memory

- **Found by** a model, as tester `operator5`.
- **How it showed.** On nodes of 380 MiB, a run that `check` gave 276 MB lost both holders 4 to 32 s in. An earlier run's chunks of 131 MB were on their disks.
- **Cause.** The patrol read each chunk whole, as did the second look at a suspect and the removal of a damaged one.
- **Fix.** All three use `visit_chunk`, which reads a chunk of over 2 MiB in pieces.
- **Test.** `ScrubTest.FindsDamageInALargeChunkWithoutHoldingItWhole`. The tester's case now saves its 45,000 ticks, with a peak of 306 MiB.
