# An idle node's hung disk is worse than a dead node

- **Found by** a model, as tester.
- **How it showed.** The node's stored runs got no new copy in 4 minutes, `cluster runs` had not ended after 75 s, and `delete` and `verify` each waited 60 s. `status` of the live run called the node sound.
- **Cause.** Such a node uses only the disk lane of low priority, which was not timed, so it went on answering from memory. As the repair's coordinator it also kept the others from taking over.
  And `verify` learnt of a hang from a node's status, which for an earlier run needs the disk.
- **Fix.** That lane is timed too, with a limit of 10 s, and a node whose disk hangs stops coordinating. It answers a repeated `Inspect` by saying that its disk hangs.
  `verify` then does without it. If copies are lacking without such disks, it names them and tries again for 60 s. It calls nothing missing or lost while any disk hangs, since the repair may have put a copy on any.
- **Test.** `test_idle_hung_disks.py`.
- **Cost.** One more `stat` for each read of the patrol.
- **A regression,** found by a model, as tester `upkeep5`. At first one hung read of the patrol took the node out of the live run too, which then stopped saving when another node died. That lane now counts only for stored runs (`test_a_hung_read_of_an_earlier_run_leaves_the_node_in_the_live_one`).
