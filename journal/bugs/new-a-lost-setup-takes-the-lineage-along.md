# A node with a damaged setup guessed wrongly which foundings it had seen

- **Found by** a model, as tester `givenup5`, in [the fix for a lost setup](new-a-node-without-its-setup-keeps-given-up-ticks.md).
- **How it showed.** With one bad bit in a holder's `setup`:
  1. long after a lossy founding, it set the only good copy aside. That was new;
  2. given up and then made a member, it kept abandoned ticks, and `digest` gave them with status 0;
  3. on a side branch, likewise.
- **Cause.** Only the setup recorded the foundings, and the input log is no substitute: a holder may have none, or one that was just seeded.
- **Fix.** The file `lineage` has them too. A seed replaces a damaged setup as it does a missing one, after setting aside.
- **Tests.** `FoundingAnew.ANodeThatLosesItsSetupKeepsWhatItComputedAfterTheFounding`, `FoundingAnew.ANewMemberWithADamagedSetupSetsAsideWhatWasGivenUp`, and `test_a_history_that_the_last_founding_does_not_descend_from_is_given_up[True]`.
- **Relatives,** found by a model, as tester `closing5`. A setup that was mended from a stale node made the holder set its record aside: the lineage now outranks it. A disk without a lineage never got one: it now does when it joins the run.
  Tests: `FoundingAnew.ANodeWhoseSetupCameFromAStaleOne...` and `FoundingAnew.ANodeThatIsOpenedGetsBackItsLineage`.
- **In the simulation,** `--many-runs --seed 4002` failed. Its stand-in for `fork` keeps the parent's foundings, which the real `fork` and `replay` do not. They became its lineage, and at its first founding every node set saved ticks aside.
  Generation 0 now has no lineage (`FoundingAnew.AForkDoesNotTakeItsParentsFoundingsForItsOwn`).
- **Cost.** One more small file in store format 3, and its sync at each founding. A disk that loses both files still guesses.
- **Left.** The same tester saw `resume` call a member with a damaged setup silent, after a founding was killed. This fix does not mend that, and nothing else was tried.

**Mended in 0.3.0.** A disk without both files sets all its ticks aside, unless it has a log of the present generation. A node whose setup is damaged while it runs answers with the one in its memory.
