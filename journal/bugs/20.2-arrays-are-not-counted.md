# `check` leaves out arrays, so nodes die at every restart

- **Found by** a model, as tester `limits`.
- **How it showed.** 15 million listed values killed a node of 200 MB for which `check` planned nothing. An array of 10 million spikes killed both holders.
- **Cause.** `model_bytes` omitted listed values and stimuli, and counted spike times once. A node that takes in or passes on a setup has about four copies. The engine's table of spikes also grew by doubling.
- **Fix.** All three count four times on every node, and the table is made at its size.
- **Cost.** Models with large arrays are refused sooner.
- **Left.** A node that joins a live run later is not asked whether it has room for the setup.
- **Tests.** `Memory.EveryNodeNeedsRoomForSeveralCopiesOfArraysAndStimuli`, `limits/value_arrays_kill_a_node_that_holds_nothing`, `limits/spike_array_that_fits_kills_its_holders`.
