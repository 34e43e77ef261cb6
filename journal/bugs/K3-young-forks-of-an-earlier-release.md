# A young fork that c06a77d stored may have no usable state (K3)

- **Found by** a model, reading [the record](../forks-that-lose-nothing.md). It was read again here, and not run.
- **How it shows.** Both holders were replaced in a fork's first 4,352 ticks, and one module recorded no spike in the inherited ones. `verify` passes, and `resume` fails at its first digest.
- **Cause.** That release let a new holder take blocks without intake for a copy of the state. A quiet module's real blocks are the same bytes.
- **Why it stays.** No tick is lost and none is wrong: the record reads, and a fork at its end recomputes the state from the input log. `verify --rebuild` shows it on a local run. Later releases make no such disks.
- **Test.** None.
