# `verify` failed a gathered run whose input log ends in a change of members

- **Found by** a model, as a tester, and again by the model that mended it.
- **How it showed.** It said that the only copy of the input log "is of an earlier gathering, and ends too soon".
- **Cause.** A change of members is an empty entry, and so is the filling of a gathered run's last chunk.
- **Fix.** One empty entry at the end passes, and any number in the chunk that has the run's last save. Tester `upkeep5`, a model, found that one was too few.
  Two changes in a last chunk without a save would still be refused.
- **Test.** `test_a_gathered_run_is_whole_though_its_log_ends_in_a_change_of_members`. The case of two was checked with the tester's script only.
- **Cost.** So does the chunk of an earlier gathering that lacks just one entry. A `resume` adds more.
