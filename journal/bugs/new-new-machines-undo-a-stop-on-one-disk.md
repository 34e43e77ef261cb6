# New machines undid a stop on one disk

- **Found by** a model, as tester `v-loss`.
- **How it showed.** A run was stopped on its last disk, and could be read. Once two machines were added, readers refused it.
- **Cause.** The repair admitted that disk's log with a later commit mark. The stop was at the old mark, and counted no more.
- **Fix.** The admission first stores the end that a reader of those entries would get.
- **Tests.** `erasing/new_machines_undo_a_stop_on_one_disk`.
