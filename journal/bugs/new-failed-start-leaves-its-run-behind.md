# A failed start left its run behind

- **Found by** a model, as tester `v-share`.
- **How it showed.** With two of three nodes down, `run` said that the nodes had begun the run, and kept its folder.
- **Cause.** A node calls a run live while a command claims it. The command had closed its session but not its sockets, so its own claim stood for 30 s. Since the fix of 12.5, a live run is not erased.
- **Fix.** The command gives its claims up, and waits up to 2 s for the answers, before it asks whether the run has begun.
- **Tests.** `sharing/failed_start_leaves_its_run_behind`.
