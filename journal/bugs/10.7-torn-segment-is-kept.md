# A node kept a file of its module log for the rest of the run

- **Found by** `myelin_sim --seed 736669611` of release 0.2.0, on a spare that had lost power.
- **Cause.** Old files go with the next write. After a restart, only a tail or an intact record caused one. A file with nothing but the torn start of a record stayed.
- **Fix.** Any old file causes that write.
- **Test.** `ModuleLogTest.AFileWithOnlyATornRecordIsRemovedThoughNothingElseIsWritten`.
