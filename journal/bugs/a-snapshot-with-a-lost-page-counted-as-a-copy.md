# A snapshot with a lost page counted as a copy

**Seen.** `myelin_sim --many-runs --seed 4018`: a run passed for two good copies, but only one machine had a whole snapshot of one module.

**Cause.** A kept page rotted on one holder, and the other holder was retired. A later holder had a snapshot that did not need that page.
The assessment counted snapshot files and kept pages each by themselves, and does not miss a page that no disk has. So two files that could never be read counted beside the whole one.

**Fix.** Where some disk has a whole snapshot, a file that lacks a page which no disk has is no copy, and the repair replaces it on the module's holders.
`Redundancy.ASnapshotWhosePageIsLostIsNoCopyOfAWholeOne` has the case.

**Open.** A disk with no kept page at all of a module is not searched for partial snapshots, except by `verify`.
