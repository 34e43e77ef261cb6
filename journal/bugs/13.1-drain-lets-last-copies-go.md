# 13.1 A drain let the last copies go

- **Found by** models, as the testers of lost data and of shared clusters.
- **How it showed:** drains ended with status 0, and with the machines went a resumed run's old samples, a whole stored run, or a live run's snapshots.
- **Cause:** of a live run the drain asked only whether the node had a seat or a module. Of a stored one it took cached inventories, and a scan that had failed left an empty one. A resume kept off every node that was silent at its first look, so the new members could not fetch the past.
- **Fix:** the go-ahead is `verify`'s check without that node ([one count of copies](../one-count-of-copies.md)), default snapshots included. A disk that cannot tell all it has may go only if the run is whole without it. A failed scan is repeated after a second, and the drain and `cluster runs` look afresh. A resume takes in a late node that holds a part of the run.
- **Same mistake:** a twin's damaged chunk counted as a copy, and so did a drained node's in `verify`.
- **Tests:** `erasing/drain_drops_the_past_of_a_resumed_run`, `erasing/drain_skips_runs_after_a_passing_error`, `sharing/drains_lose_a_live_runs_snapshots`, `test_last_copies.py`.
- **Cost:** a drain reads the runs of which the node has a part, and `cluster runs` every run's logs.
