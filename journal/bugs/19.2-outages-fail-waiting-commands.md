# A restart or a short outage fails commands that wait

- **Found by** a model, as tester `sharing` and as tester `record`.
- **How it showed.** After two seconds without the nodes, or now and then after one node's restart, `run --wait` ended with "another run is in progress".
- **Cause.** A cluster of silent nodes passed for an idle one that is starting. And a node that was still reading its disk called itself free.
- **Fix.** The command remembers which run kept a node that has fallen silent, until another node of that run is let go. A node answers a command that seeks nodes only once it knows its run, unless its disk hangs.
- **Left.** A command that is typed during the outage has nothing to remember. It takes the silent nodes and is refused when they return, since a refusal does not lead back to the queue.
- **Tests.** `keepers_test.cpp`, `sharing/power_cut_fails_every_queued_command`, `record/restart_in_a_live_run_fails_a_queued_command`.
