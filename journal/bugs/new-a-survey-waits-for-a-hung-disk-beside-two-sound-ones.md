# `cluster runs` waits ten minutes for a hung disk, though two others are sound

- **Found by** `test_a_hung_read_of_an_earlier_run_leaves_the_node_in_the_live_one`, twice in some hundreds of runs, the second time with its files kept.
- **How it showed.** The test's first `cluster runs` said `waiting for disks that do not answer: n0` after 10 s, and was still waiting 230 s later. The live run saved on all along.
- **Cause.** `ArchiveSurvey` does without a hung disk once two other machines have answered. It never again asked a node that had been silent for 3 s or whose connection had broken,
  nor one that had answered just after a stall of its own disk. Either then counted as unsound for good. That message and that wait can come about in no other way, but the files do not tell which it was.
- **Wrong guesses.** That n0 lacked the chunks, that the module had moved off it, or that `status` failed beside the killed node. 59 runs with nodes paused at such moments all passed.
- **Fix.** While only hung disks are awaited, the survey asks the others for their catalogs again. One that is well ends the wait. A node that was given up still counts as silent:
  taking it back was rejected, since a caller has by then acted on the shorter list, and `withdraw_from_nodes` could erase a run that is live on that node.
- **Test.** `test_a_wait_for_a_hung_disk_ends_when_another_node_is_well_again` plants both ways. Both fail without the fix.
- **Cost.** A small request to each node every 100 ms during such a wait. `delete` then refuses, and asks to be given again, where it waited.
