# A member is silent while it applies a large log (open)

- **Found by** a model, as a developer, in mending 6.2.
- **How it shows.** A `stop` just after the restart names that member as not answering, and has to be given again.
- **Cause.** `Member::apply_committed` applies all entries in one turn of the node.
- **Fix.** None was tried. In several turns the ledger would lag the commit mark while the node answers, and each testimony would then decode the rest of the log.
- **Test.** `test_a_member_answers_while_it_applies_a_large_log`, which is expected to fail. It slows the node's allocations, in place of a log of 1 GB.
