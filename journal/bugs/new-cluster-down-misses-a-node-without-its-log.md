# `cluster down` could not end a node whose log or data folder was gone

- **Found by** a model, as tester `operator`.
- **How it showed.** It said that the node was not started with this template, and no command could restart it.
- **Cause.** The process was found only by its lock on a file in `logs/`.
- **Fix.** The order also has the process id that the node gave in a roll call. That process is ended if it is a launched one.
- **Test.** `test_down_ends_a_node_whose_log_or_data_folder_is_gone`.
- **Cost.** `cluster down` waits up to 2 s more for silent nodes.
