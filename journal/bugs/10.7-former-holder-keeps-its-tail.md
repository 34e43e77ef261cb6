# A former holder kept a module's log for good

- **Found by** `myelin_sim --seed 736669611` of release 0.2.0: a file was 49,755 ticks old.
- **Cause.** A former holder dropped its tail once the saved mark had passed the tail's end. This module waited for no other, and had computed to the run's end while 25,000 ticks were unsaved.
  So the mark never passed it. Nor could the node prune the tail, as nobody confirms a former holder's ticks.
- **Fix.** It also drops the tail once the others have saved 256 ticks without it. With that rule added to 0.2.0, the seed passes.
- **A wrong guess.** The node had lost power, and a file with only the torn start of a record was never removed either. That is mended too, but the seed failed as before. A trace of the tail's base and end showed the cause.
- **Tests.** `CopyTest.AFormerHolderDropsATailThatIsFarAheadOnceOthersHaveSavedWithoutIt`, `ModuleLogTest.AFileWithOnlyATornRecordIsRemovedThoughNothingElseIsWritten`.
