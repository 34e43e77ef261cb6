# `stop` beside a full disk left a run in doubt, if another node was retired or down

- **Found by** a model, as tester `second`.
- **How it showed.** On four nodes, `resume` worked beside one full disk, but not after a `stop`.
- **Cause.** A founding whose disk fails after the first seed goes on only if all other nodes take part, and that count included retired ones. Otherwise it begins again, and its own first seed is a doubt beside any silent node.
- **Fix.** Retired nodes no longer count. With one that is listed and down, the command [trusts the seed that it has just stored](new-a-stop-leaves-no-node-to-spare.md).
- **Test.** `test_a_stop_beside_a_full_disk_and_an_absent_outsider_leaves_the_run_readable`.
