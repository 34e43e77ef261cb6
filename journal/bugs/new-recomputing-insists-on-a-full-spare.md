# A lost module is recomputed three times onto one full disk

- **Found by** a model, as tester `t-core`.
- **How it showed.** The command then gave up, and the run stood still beside sound spares.
- **Cause.** An idle node reports no trouble, and the choice of a node remembered no failure.
- **Fix.** A node on which an attempt has failed comes after the others.
- **Test.** `recomputing_insists_on_a_full_spare`.
- **Cost.** None.
