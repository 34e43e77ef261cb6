# A node was drawn out of a run that was being resumed

- **Found by** `myelin_sim --commands`, once a resume took all three members.
- **How it showed.** With every machine back, `resume` said that the members elected no leader.
- **Cause.** Just after the command had opened it, a member took another node's setup of an earlier run. Commands open each node once.
- **Fix.** A node that a command has claimed ignores other nodes' setups.
