# A plain restart got holders killed for memory, again and again

- **Found by** a model, as tester `holders`.
- **How it showed.** Nodes of 250 MB and a module that `check` gave 202 MB. After `stop`, a restart and `resume` late in a chunk, each holder was killed 27 times or more in 22 s, and saving all but stopped.
- **Cause.** A starting node checks all its old chunks. It held each one's file and a copy of its items beside the tail, while the plan has room for two chunks in all. A reader's first request for a chunk also loaded the whole file.
  And the first segment of the module log held all of the first chunk, and stayed through the second, so a start in that time loaded both.
- **Fix.** A chunk of over 2 MiB is checked in pieces, and only the items that are asked for are kept. In the same case, the holders' peak is now 121 MB.
  A log of over 16 MiB begins a segment in each quarter of a chunk.
- **Tests.** `test_a_holder_that_restarts_late_in_a_chunk_stays_within_what_check_gave`, which needs a control group, and `ChunksTest.ALargeOneIsCheckedToItsEndWithoutBeingHeldWhole`.
- **Cost.** The first answer from a large chunk is read twice. A large log makes a file each second, not every four.
