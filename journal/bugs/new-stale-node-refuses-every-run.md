# A node that missed a run's end refuses every new run

- **Found by** a model, as tester `clients`.
- **How it showed.** One node was cut from the others, but not from the operator. Every `run` failed with "another run is in progress".
- **Cause.** Only nodes told each other of an end, and any one refusal ends a start.
- **Fix.** Before a start or resume, the command passes on what the other nodes know of a leaderless node's run: its end, or its deletion.
- **Test.** `test_a_node_that_is_cut_from_the_others_and_missed_an_end_refuses_no_run`.
- **Cost.** One more connection and round trip to each node at a start on a cluster, and a second if one is silent.
