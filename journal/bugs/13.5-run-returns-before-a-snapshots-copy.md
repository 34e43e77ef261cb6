# 13.5 `run` returned while a snapshot had one copy

- **Found by** a model, as the tester of admitted issues.
- **How it showed:** with `--copies 1`, a learning module's standby had none of a late snapshot's pages when `run` returned. One lost machine took the snapshot.
- **Cause:** saving does not wait for those pages, and on a cluster nor did the command.
- **Fix:** the check at the command's end is repeated until each snapshot that was asked for is whole on two machines. After 20 s without a new file it names the snapshot and returns.
- **Test:** `admitted/snapshot_is_lost_with_one_machine`.
- **Cost:** the time of that copying.
