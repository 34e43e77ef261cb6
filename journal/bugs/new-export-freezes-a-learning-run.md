# `export synapses` or `fork` of a live run that learns stops a holder

- **Found by** a model, as a developer, from the same bug in `verify`.
- **How it showed.** With slow reads of a snapshot's pages, the holder that was asked lost its module as "too slow". Saving went on, with one computing copy.
- **Cause.** The node checked all pages of the snapshot in one job, on the disk lane that also writes pages.
- **Fix.** It finds the snapshot without reading them, and checks one in each job. If one is bad it looks again.
- **Test.** `test_a_module_learns_on_while_an_export_reads_its_snapshot`.
- **Cost.** None.
- **Left.** The snapshots' own files and the module log are still read in one job.
