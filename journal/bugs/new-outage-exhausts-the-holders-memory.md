# A short outage got holders killed for memory, and they could never start again

- **Found by** a model, as tester `core`.
- **How it showed.** Nodes of 200 MB, a module that `check` gave 124 MB, and two members of the input log down for 30 s. Both holders were killed by the kernel, and then again within a second of each start.
- **Cause.** Each tail could grow to 256 MiB, whatever the node had. A starting node loaded its whole module log, with ticks that it had long pruned, and each thread's arena kept the most that it had held.
  An inspection for `verify` loaded the log's record once more, and a chunk twice.
- **Fix.** Once a node's tails and reserves together take a quarter of the memory that the plan leaves spare, none grows further than saving needs, and freed memory is given back. Of a large log, a starting node loads only what the tails need.
  An inspection keeps a hash of each item.
- **Tests.** `test_a_holder_outlives_an_outage_of_the_input_log_and_starts_on_what_it_wrote`, which needs a control group, and `LeanRecovery`.
- **Cost.** A node with little memory to spare stops 512 to 1,536 ticks into an outage, and is late afterwards. A module log of over 32 MiB is read twice at a start.
- **Left.** A tail is still loaded whole. So a node that was killed by this bug, or whose limit has been lowered, needs more memory for one start.
  `test_a_holder_starts_on_a_tail_that_is_larger_than_its_memory` is expected to fail.

## The fix held up sound nodes

- **Found by** a model, as tester `holders`. On nodes of 120 MB with a module of 34 MB, the loss of a holder held a lock-step step up for 0.2 to 0.6 s.
- **Cause.** The plan already has two chunks of tail for each copy, and the whole tail was held against what was left.
- **Fix.** Those two chunks count against the plan. The tester's script then gave 38, 47, 59 and 172 ms, and 24 to 44 ms with no fault, on a loaded machine.
- **Test.** `TailMemory.HasRoomForWhatWasPlannedAndAQuarterOfTheRest`.

What was left open here has since been [mended](../bounded-memory.md).
