# A fault test lost its victim

- **Found by** repeats of `test_a_page_that_decays_under_a_running_node_is_fetched_again`, at a load of 118.
- **How it showed.** An `IndexError` in the set-up.
- **Cause.** The test chose a holder once. That node was then too slow, lost the module, and had no page to damage.
- **Fix.** Each try chooses the holders anew. The assertions are the same.
