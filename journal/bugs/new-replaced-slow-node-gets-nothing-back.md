# A slow node that a spare replaced never gets its modules back

- **Found by** a model, reading the manual's pages against each other (J25).
- **How it showed.** After one slow spell a node stayed idle for the rest of the run, and through `resume`.
- **Cause.** The spare became the modules' home, since that was the only way to have a third copy catch up and take over. And a slow node that got substitutes lost its modules for good if it was still slow when they were to come back.
- **Fix.** The spare is now an *heir*: a third holder that computes and is no home. The home stays, and takes its modules back as any node does, once it keeps up with them. If it does not for 8 s, it gets a further verdict,
  three times as long as the last, and is tried again after that.
- **Tests.** `TrailingNodeTest.ComputesOnUntilOneSpareKeepsUpAndGetsAllBackOnceItIsSteady`, which replaces the test that it gets nothing back, `GetsNothingBackDuringALongSpellAndAllAfterIt`
  and `GoesToAnotherSpareIfTheFirstNeverKeepsUp`.
- **Cost.** For each try the spare sends its tails: first about 12 s after the hand-over, then after 30, 90 and 270 s, and then every 10 minutes. No format changes.
