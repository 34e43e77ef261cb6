# A halted run without a leader cannot be read to its saved mark

- **Found by** a model, with `myelin_sim --commands`: 9 of its first 1,500 seeds failed so.
- **How it showed.** With every machine up, readers failed with "no node gives a good copy", or "has", until a `stop` or a `resume`. Nothing was lost.
- **Cause.** A holder serves only ticks that a saved digest confirms. Without a leader the reader brings the digest, and it had one only of a run that was over.
- **Fix.** Members without a leader, and nodes that answer from their disks, give the last digests too.
- **Test.** `sim.commands_*`, whose last step reads the run before anything settles it.
- **Cost.** 16 bytes a module in the status of a run that has no leader.
