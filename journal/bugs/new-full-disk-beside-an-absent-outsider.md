# `stop` beside a full disk left a run in doubt, if another node was retired or down

- **Found by** a model, as tester `second`.
- **How it showed.** On four nodes, `resume` worked beside one full disk, but not after a `stop`.
- **Cause.** A founding whose disk fails after the first seed goes on only if all other nodes take part, and that count included retired ones. Otherwise it begins again, and its own first seed is a doubt beside any silent node.
- **Fix.** Retired nodes no longer count. With one that is listed and down it is **not mended**, and no mend has been tried.
- **Test.** `test_a_stop_beside_a_full_disk_and_an_absent_outsider_leaves_the_run_readable`, whose `down` is expected to fail.

The expected failure passed once with 9c0b456, which changed the rule at that place. It keeps its mark until that has been repeated.
