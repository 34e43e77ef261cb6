# Two copies that are damaged in different places are not mended

- **Found by** a model, as tester `suspects`.
- **How it showed.** One bad byte in each copy of a chunk lost 4,096 ticks. One in each module log made every `resume` fail.
- **Cause.** A chunk was copied whole or not at all, and module logs were pooled only after a resume had succeeded.
- **Fix.** The repair gives a disk the other damaged copy, and splices the two: record by record, and within a record where they differ. Pooling only adds, so it is also done for a halted run. A `resume` that fails for want of a copy has the disks mended, and goes on once more.
- **Test.** The two tests `test_resume_mends_...` in `test_copies.py`; those of two damaged copies in `test_faulty_files.py`; `ChunksTest.TwoCopiesThatAreDamagedInDifferentPlacesMakeAWholeOne`.
- **Cost.** A run in progress still fails first. On a cluster, a `resume` that cannot succeed takes up to 15 s more, and copies that do not add up are sent again every 3 s. Holders' snapshots differ in their blocks' times, so only their checkpoints are spliced.
