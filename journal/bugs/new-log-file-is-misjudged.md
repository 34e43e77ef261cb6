# A slow write passes for a torn log, and hard links for the node's own

**Found by** a model, as tester `founding`.

| how it showed | cause | fix | test in `test_log_returns.py` |
|---|---|---|---|
| After a write of 1.2 s, readers refused the run with another node away | A record has the time from before its write, and a file may change for 1 s after that | An empty record follows that allows for the stall, up to three times | `test_a_log_whose_writes_were_slow_is_still_the_nodes_own` |
| A backup made with `cp -al` and put back with `mv` set the saved mark back by 3,000 ticks | A link has the file's inode and time of birth | The folder's count too | `test_a_backup_of_hard_links_is_recognised` |
| After `chmod -R` or `cp -al` on stopped nodes, readers refused with one node away | Both change only the time of change, as does a backup that is copied over the file with its times | None: the two cannot be told apart, and to trust the second loses ticks. `docs/operations/clusters.md` says what to do | none |

**Cost.** One more `statx` for each sync, and a second write after one that took over a second.
A linked `input.log` that is moved alone into the node's own folder still passes for its own.
