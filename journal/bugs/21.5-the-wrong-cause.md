# Messages named the wrong cause

- **Found by** a model, as tester `clocks` and as tester `keeping`.
- **How it showed.** Paused nodes were said to lack the run. `stop` of a run of another release said that another command was using it.
- **Cause.** An open connection passed for an answer. A refusal of the release counted as silence.
- **Fix.** Only a node that says so lacks the run. A wait ends with the release's name once most nodes have refused.
- **Test.** The cases `paused_nodes_are_said_to_lack_the_run` and `stop_does_not_name_a_local_runs_release`.
- **Cost.** None.
