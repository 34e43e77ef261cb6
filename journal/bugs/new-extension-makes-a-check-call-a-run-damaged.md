# `report` and `verify` called a stopped local run lost or damaged, if it was extended meanwhile

- **Found by** a model, as tester `mends2`.
- **How it showed.** A command that was held up during a `resume` said "no node has a good copy of the input log", or "missing or damaged on node1". `status` did the same. All passed afterwards.
- **Cause.** They read the disks' files one after another, and so mixed those from before the start with those from after it.
- **Fix.** Each start writes new ports into the manifest before any node runs. If those have changed, the disks are opened again, and a check that found something is repeated (`steady_look`).
- **Tests.** `test_a_check_looks_again_if_its_run_is_extended_meanwhile`, `test_a_report_is_whole_if_its_run_is_extended_while_it_is_opened`.
- **Cost.** A few more readings of the manifest. After ten looks that each met a start, the command asks to be tried again.
