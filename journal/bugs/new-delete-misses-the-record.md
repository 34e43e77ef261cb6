# `delete` says "deleted" and leaves the record

- **Found by** a model, as tester `operator`.
- **How it showed.** With the nodes started on other data folders, `delete` removed only the run's folder.
- **Cause.** That no node held the run was taken to mean that nothing was left to delete.
- **Fix.** It refuses if the run has saved ticks, all nodes answer, and none holds the run or knows it to be deleted.
- **Test.** `test_delete_keeps_the_folder_while_the_nodes_have_other_data_folders`.
- **Cost.** After the loss of every disk, the folder must be removed by hand.
