# `verify` calls sound nodes "not answering"

- **Found by** models, as a tester and a developer.
- **How it showed.** A node whose check took over 60 s was left out. Beside a loop of short resumes of a local run, 35 of 474 checks failed, some with "no good copy is left".
- **Cause.** A node said nothing until its check was done. And only the nodes that were connected at one moment were asked, though local ones were just starting or exiting, and a cluster's may have lost one connection (tester `mends`).
- **Fix.** A node answers each repeated request with `at_work`, and only 60 s without that is silence. The command names those that it has waited 30 s for. Of a local run it asks all nodes, and gives them 10 s to start, or to leave their disks to it. `verify` asks all of a cluster too, and `status` those that it has heard from.
- **Test.** `test_patient_checks.py`.
- **Cost.** One more field in `Inspection`. A local node that really is down costs `verify` 10 s, and a cluster's 2 s. `status` of a run that is over also waits for a long check.
- **Cost, as its tester measured it.** `verify` of a live local run took 32 s for 8 beside a hung disk, and 12 s for 2 beside a paused node.
