# A holder was killed for its dirty pages and for blocks that it had freed

- **Found by** a model, from one failure of `test_a_holder_that_restarts_late_in_a_chunk_stays_within_what_check_gave`.
- **How it showed.** With four such cases at once on a busy disk, three holders were killed within the 212 MiB that `check` gave.
- **Causes.**
  - A chunk was written whole before its sync. The kernel's report had 130 MB of the process's own and 91 MB of dirty pages, none on its way to the disk. A control group of version 1 does not send them there.
  - A recovered tail lies in a disk thread's arena, which kept its 90 MB once the tail was pruned, while the next chunk grew in another arena.
- **Fix.** Writing back begins after each 4 MiB. A node whose tails have ever passed both 32 MiB and a quarter of its spare memory gives back what is free four times a second.
  In the same case its memory now falls to between 17 and 60 MB after each chunk.
- **Test.** The one above, which shows these only now and then. Neither cause has a test of its own.
- **Cost.** A system call for each 4 MiB of a large write, and more page faults on a node that is short of memory.
- **A third cause.** With eight cases at once on one disk, holders were still killed. Their memory grew past two chunks without a pruning, or they loaded that much as they started. See [the tail that grew while its chunk waited](tail-grew-while-its-chunk-waited-for-the-disk.md).
