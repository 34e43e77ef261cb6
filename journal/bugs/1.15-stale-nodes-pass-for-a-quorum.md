# Stale nodes pass for a quorum

- **Found by** a model, as tester `ends`.
- **How it showed.** In five ways, readers gave a short record with status 0.
- **Cause.** Exemptions for retired nodes and for ended runs; outcomes as witnesses; a former member that named the founders; generations that nobody compared.
- **Fix.** See [the rule](1-which-log-is-the-runs.md). The members come from the newest log.
- **Test.** Five in `test_log_readers.py`, from `test_retiring_a_dead_machine_does_not_let_stale_nodes_vouch` on.
