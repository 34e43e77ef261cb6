# `gather ID` leaves the listed synapses behind

- **Found by** a model, as tester `u-loss`.
- **How it showed.** The copy passed `verify`. Once the original was deleted, it could not be replayed or forked, and gave no synapses.
- **Cause.** The new form took the setup from a node, which keeps the lists in files of their own.
- **Fix.** It fetches every piece of the lists into the copy's setup, and fails if no node has one.
- **Test.** `gather_by_id_leaves_the_synapse_lists_behind`.
- **Cost.** None.
