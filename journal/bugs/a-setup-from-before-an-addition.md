# A setup from before an addition ended its node at each start

An addition lengthens the setup within its generation. A member whose setup file alone came back from a backup then had a log that names a node which the setup lacks.
It rejoined the run, and exited with "malformed data" on applying that entry. The repair could not read the log either, and so never compared the setup's nodes.

Such a node now stays out of the run until the repair or the leader has brought it the longer setup. `myelin_sim --commands` found it, with seed 50001098.
