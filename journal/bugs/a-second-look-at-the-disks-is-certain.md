# A second look at the disks is taken as certain

- **Found by** a unit test.
- **How it showed.** A unit test of 14.2: a reader that turned to a local run's disks again had no doubt, though the newest entries were on one disk.
- **Cause.** `turn_to_disks` asked `ended()` whether the end had been heard, and that is true of any run that is read from its disks.
- **Fix.** Only a certain end counts.
- **Test.** `View.LoneEntriesThatNobodyWillCopyPutOnlyWhatTheyHoldInDoubt`.
- **Cost.** None.
