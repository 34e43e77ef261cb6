# `delete` on other machines removes only the folder

- **Found by** a model, as tester `tools`.
- **How it showed.** With the cluster file written anew for other machines, `delete` said "deleted" and named no node. Every copy stayed, and the folder that reads them was gone.
- **Cause.** Any two machines counted, and retired nodes were left out of the message.
- **Fix.** Nodes that are no longer listed are named. If no node that answers has the run while there are such nodes, nothing is deleted. If none is unlisted, it says that none held the run.
- **Test.** `test_stored_runs.py::test_delete_keeps_the_folder_of_a_run_that_only_unlisted_nodes_have`.
