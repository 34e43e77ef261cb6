# A stopped run keeps its nodes' threads (open)

- **Found by** a model, as tester `limits`.
- **How it showed.** After `run.set` gave 3,000 own cells with 64 coupled variables each its own very short time constant, the run was stopped and deleted. The next run saved nothing for a minute.
- **Cause.** `OwnCells::tune` works out every cell's matrix exponential within one step. Nothing calls a step off when its run is left, and the node passes for free. One huge volley does the same.
- **Why it is open.** No fix was tried. The engine has no way to abandon a step, and every long loop of a step would need one, on the tick path. It costs the next run time, and no data.
- **Tests.** `limits/stopped_run_keeps_the_nodes_threads`, an expected failure.
