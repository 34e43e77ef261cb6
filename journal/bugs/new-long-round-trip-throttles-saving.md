# Over far links the record falls behind without bound

- **Found by** a model, as tester `core`.
- **How it showed.** With `--link-delay 100` every tick was on time, and 160 were saved in a second.
- **Cause.** 100 ms after the saved mark had moved, a node took saving for stalled and reported two blocks. Even the usual 16 are too few above a round trip of 250 ms.
- **Fix.** Both figures follow the gaps between the mark's last moves, whatever makes them long. The longest is left out, so that one failure does not lengthen reports.
  Over such links a sound standby also passed for too slow, so that verdict allows for two of the median node's round trips.
- **Test.** `test_far_links.py`, and `SlowNodeTest.OneThatTrailsByItsRoundTripsIsBlamedOnlyIfTheOthersAreShorter`.
- **Cost.** Longer reports where the mark moves rarely.
