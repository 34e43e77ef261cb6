# An interrupted `fork` blocks the cluster

- **Found by** a model, as tester `operator`. K32 is the same state.
- **How it showed.** After Ctrl-C while the nodes were away, they came back with the scratch run halted, and its folder was gone.
- **Cause.** `fork` removed the folder whether or not the run was erased, and only a folder could stop a run.
- **Fix.** The folder stays, with a message, unless two machines have stored the deletion. `stop ID --cluster FILE` gets the setup from a node, which covers any other way to lose a folder,
  such as a `run` or `replay` that is interrupted before it hears that its nodes began. A refusal gives the id.
- **Test.** `test_an_interrupted_fork_does_not_block_the_cluster`, `test_a_run_whose_folder_is_lost_is_stopped_by_its_id`.
- **Cost.** None.
