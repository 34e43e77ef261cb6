# A split module with a long synapse list crashes the command

- **Found by** a model, as tester `review`.
- **How it showed.** "broken invariant: message.size() <= kMaxMessageBytes", with 3.5 million rows in 64 parts.
- **Cause.** `Open` had the module's whole list once for each part on the node, while the check of the model's size counted it once.
- **Fix.** Each piece is sent once with the parts that need it, and the node makes their files.
- **Test.** `test_large_transfers.py::test_a_split_module_with_a_long_synapse_list_runs`.
- **Cost.** `Open` has changed. On disk each part still has the whole list.
