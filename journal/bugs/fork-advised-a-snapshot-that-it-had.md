# A fork in other parts advised a snapshot that its parent had

- **Found by** a model, as a tester. `fork --at 795 --split 5` recomputed from tick 0, and said that `--snapshot-at 795` would spare that. The parent had that very snapshot.
- **Cause.** A state fits only the parts that it was saved in, but the message had one piece of advice for every recomputation.
- **Fix.** It now names `--split` as the reason.
- **Test.** `test_a_fork_in_other_parts_is_not_advised_to_keep_a_snapshot`.
