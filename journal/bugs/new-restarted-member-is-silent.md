# A member was silent while it applied a large log

- **Found by** a model, as a developer, in mending 6.2.
- **How it showed.** A `stop` just after the restart named that member as not answering, and had to be given again.
- **Cause.** `Member::apply_committed` applied all entries in one turn of the node.
- **Fix.** The entries that its disk shows to be committed are applied in turns of 50 ms. Until the last, the member takes no part in the log and gives no testimony, as while its disk is read, so nothing rests on a ledger that lags the commit mark. The rest of the node answers.
- **Test.** `test_a_member_answers_while_it_applies_a_large_log`. It slows the node's allocations, in place of a log of 1 GB.
- **Not covered.** Entries that a member learns to be committed after that, as in a long catch-up, are still applied in one turn.
