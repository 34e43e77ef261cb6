# 13.4 `verify` passed, and the next loss halted the run or blocked its readers

- **Found by** models, as the testers of admitted issues and of shared clusters.
- **How it showed:** `verify` passed while a restarted member could not vote yet. And after a machine was replaced, a zone's outage made stored runs unreadable.
- **Cause:** the check asked whether each member had a log, not whether it voted. A replaced machine kept its seat in stored runs, and the copy of its log counted only while one node was silent.
- **Fix:** a run that has a leader passes only with three voters. A drain moves the seats, and with zones `verify` moves that of a retired member.
- **Tests:** `admitted/verify_passes_before_a_member_can_vote`, `sharing/replaced_machine_makes_a_zones_loss_block_readers`.
- **Cost:** none measured.
