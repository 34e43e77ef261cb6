# A dead founding's lineage cost all later ticks

- **Found by** a model, as tester `core`.
- **How it showed:** A much later founding set aside what was saved in between.
- **Cause:** The lineage was written before the setup, and believed.
- **Fix:** The setup goes first. A lineage ahead of it counts only if the roster or the log bears it out.
- **Test:** `core/stale_lineage_*`, `FoundingAnew.NoCrashLeavesTheLineageAheadOfTheSetup`.
- **Cost and limits:** None.
