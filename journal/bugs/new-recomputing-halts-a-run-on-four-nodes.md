# Recomputing a module halts a run on four nodes

- **Found by** a model, as tester `t-core`.
- **How it showed.** Two holders died, one of them a member. The module was recomputed onto another member, and nothing was saved any more.
- **Cause.** That node loads the module by joining the run again, which counted as a restart. It could then not vote until the dead member answered.
- **Fix.** The process keeps the marks that its member had synced. If the file is undamaged and has all of them, it is no old disk, and the member votes on.
- **Test.** `recomputing_halts_a_run_on_four_nodes`, and `Recovery.AMemberThatKnowsWhatItHadSyncedVotesOnUnlessItsDiskIsOlder`.
- **Cost.** None.
