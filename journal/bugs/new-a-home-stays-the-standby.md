# With `--copies 1`, a rolling restart left a module computing on its standby

- **Found by** a model, as a tester.
- **How it showed.** A module's home was restarted, and 1 s later the substitute standby. 30 s after all were back, the home still only stored.
- **Cause.** The home was chosen as the next standby. A home returned to its slot only if it was on another machine than the other slot's holder, which was itself.
- **Fix.** Such a standby computes too once it is steady, and the two change places when it has caught up.
- **Test.** `RepairWithOneCopyTest.AHomeThatHasBecomeTheStandbyComputesAgainOnceItHasCaughtUp`.
- **Cost.** Two copies compute meanwhile, as in any other return.
