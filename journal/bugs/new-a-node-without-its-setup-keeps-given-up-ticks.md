# A node without its setup keeps ticks that were given up

**Found by** a model, as a lead from reading `fetcher.cpp`. Another model reproduced it.

- **How it showed.** `stop --without n1` gave up ticks 1,000 to 4,299, and the run was resumed to 5,000 with other samples. n1 returned without its file `setup`. Two of three `digest` commands then differed from the replay's,
  and `verify` said that the copies differ in ticks 1,024 to 4,095. It made no difference whether the run had finished. With the setup in place, all was right.
- **Cause.** Only its old setup told a node which foundings it had missed. Without one, both the repair and the join gave it the new setup and set nothing aside. By reading, the repair also took such a disk as a source of chunks.
- **Fix.** Such a node counts as having missed each founding that may have given entries up, unless its input log shows otherwise. In a run that has been founded anew, its disk is no source until it has the setup.
- **Test.** `test_a_node_without_its_setup_sets_aside_what_was_given_up_and_no_more`.
- **Cost.** After such a founding, a node that is no member may be unable to show that it took part. If it loses its setup, it sets good ticks aside and fetches them again, and `status` names it as knowing of entries that were given up.
  If the other copy is lost just then, those ticks are only in the files that were set aside.
- **Not covered.** A founding that gave nothing up, as far as it knew. A node without its setup is not checked against that one's horizon, which every node that went on has passed.
- **A relative,** found by reading: a founding's seed brings a new member the setup, and must do the same first (`FoundingAnew.ANewMemberWithoutASetupSetsAsideWhatWasGivenUp`).
- **Since then** the cost and the gap apply only to a disk [without its lineage](new-a-lost-setup-takes-the-lineage-along.md).
