# A run that "never began" goes on without its folder

- **Found by** a model, as tester `clients`, after a refusal; and by its developer, with Ctrl-C while the nodes were paused.
- **How it showed.** The command removed the folder, and the nodes then began the run and refused all others.
- **Cause.** The command went on opening nodes while it withdrew, and did not look at whether they had deleted the run.
- **Fix.** After a refusal it waits for members that it is still dialling. It closes its connections before it withdraws, and keeps the folder if two members may have the run and its deletion is not stored.
- **Test.** `test_a_start_that_is_interrupted_before_its_nodes_answer_does_not_block_the_cluster`.
- **Cost.** Such a folder has to be stopped and deleted before its name is free.
