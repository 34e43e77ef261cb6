# A reader of a read-only folder left out saved ticks

**Found** by a model, as tester `admitted`.

**Symptom.** `export` gave 300 of 310 saved ticks, with status 0.

**Cause.** An entry on one of three logs may never have been committed, or another log may have lost it. A reader that could not copy it left it out.

**Fix.** No answer is right in both cases, so the reader refuses: past the saved mark if such entries hold a save, and for inputs past the seals if they hold a seal. Earlier ticks can be read, and so can all spikes if only seals are in doubt.

**Test.** The case `read_only_folder_hides_saved_ticks`, and `View.LoneEntriesThatNobodyWillCopyPutOnlyWhatTheyHoldInDoubt`.
