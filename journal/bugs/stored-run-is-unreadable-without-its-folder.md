# A cluster's run could not be read once its folder was lost

- **Found by** a model, as the tester of lost data.
- **How it showed:** `cluster runs` listed two good copies, and only `stop` and `delete` took the id.
- **Cause:** every reader opened a folder, and nodes gave the setup only of their current run.
- **Fix:** `gather ID --cluster FILE`, from a temporary folder with the nodes' setup. Such a run can then be read, replayed and forked, but still not resumed.
- **Test:** `test_a_run_whose_folder_is_lost_is_gathered_by_its_id`.
- **Cost:** none.
