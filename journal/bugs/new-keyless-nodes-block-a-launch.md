# A node that waited for its key blocked the next launch

- **Found by** a model, as tester `mends`.
- **How it showed.** After an interrupted `cluster up`, the next failed and `cluster down` ended nothing, for 30 s. Of two at once, one failed in 10 of 50 tries.
- **Cause.** The fix of K36. Such a node had the address and no lock in `logs/`, and a command whose own launch had lost did not wait for the winner's.
- **Fix.** It holds a lock there, by which a later start or stop ends it. After a failed launch the command looks for the node for 2 s more.
- **Tests.** `test_nodes_whose_launch_was_interrupted_make_way`, and `test_of_two_commands_at_once_the_one_whose_launches_lose_waits_for_the_others`, which plants the race's outcome.
- **Cost.** A launch that fails takes 2 s longer.
