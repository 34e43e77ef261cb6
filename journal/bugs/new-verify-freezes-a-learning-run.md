# `verify` of a live run that learns stops the brain for seconds

- **Found by** a model, as tester `core`.
- **How it showed.** With 1.8 GB of pages on each holder, the actuator stood still for 2 to 5 s.
- **Cause.** The node read all pages and snapshots in one job, on the disk lane that also writes pages.
- **Fix.** It reads one file in each job, so the writes come in between. Only the look at the logs is still one job, as no page may be removed during it.
- **Test.** `test_large_transfers.py::test_a_module_learns_on_while_verify_reads_its_pages`.
- **Cost.** None.
- **Left.** That last job reads the logs and each snapshot's own file.
