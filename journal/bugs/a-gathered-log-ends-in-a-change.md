# `verify` failed a gathered run whose input log ends in a change of members

- **Found by** a model, as a tester, and again by the model that mended it.
- **How it showed.** It said that the only copy of the input log "is of an earlier gathering, and ends too soon".
- **Cause.** A change of members is an empty entry, and so is the filling of a gathered run's last chunk.
- **Fix.** One empty entry at the end passes.
- **Test.** `test_a_gathered_run_is_whole_though_its_log_ends_in_a_change_of_members`.
- **Cost.** So does the chunk of an earlier gathering that lacks just one entry. A `resume` adds more.
