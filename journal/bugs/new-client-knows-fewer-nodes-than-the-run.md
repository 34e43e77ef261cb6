# A client that knows fewer nodes than the run takes every status for malformed

- **Found by** a model, with `myelin_sim --commands`.
- **How it showed.** A follower that began before a machine was added, or a reader of an old copy of the folder once an added machine had been retired, closed each connection at its first answer.
- **Cause.** A later generation has more node numbers, and the client checked them against its own list.
- **Fix.** It drops the members, placement and health that it cannot place, and asks every node that it knows.
- **Test.** `sim.commands_*`, in which any refused message fails the seed.
- **Left.** Such a client still cannot reach a machine that was added after it began. If that one has the only copy, it must be started again. For the log's seats, see [the later fix](kept-connection-hangs-when-an-added-machine-leads.md).
