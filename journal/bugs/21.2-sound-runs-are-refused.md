# 21.2 `verify` and `delete` refused sound runs

Found by models, as the testers of the core, of shared clusters and of admitted issues. No cost was measured.

| how it showed | cause | fix | test |
|---|---|---|---|
| A drained node whose folder was removed failed every `verify` | Any answering node's problems counted | A drained node's copies do not count, and nor do its problems | `sharing/wiped_drained_node_fails_every_verify` |
| A damaged `outcome` failed `verify` until the resumed run ended | It was written only at an end | The node writes it again at once | `core/damaged_outcome_fails_verify_until_the_run_ends` |
| `delete` called a finished run in progress | It took the word of one node that had missed the end | That node counts as silent if two intact members show the end | `admitted/delete_calls_a_finished_run_in_progress` |
