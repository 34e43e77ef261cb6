# Read errors made nodes set every chunk aside

- **Found by** a model, as tester `core`.
- **How it showed:** After 10 s of EIO the record was gone.
- **Cause:** An unreadable setup, lineage and log counted as lost.
- **Fix:** `Reading` tells present, absent and unknown apart, and `replace_lost_setup` acts on no unknown.
- **Test:** `core/passing_read_errors_*`, `FoundingAnew.NoFileThatCannotBeReadMakesANodeSetTicksAside`.
- **Cost and limits:** A disk with ticks on which none of the three ever reads again stays out of the run.
