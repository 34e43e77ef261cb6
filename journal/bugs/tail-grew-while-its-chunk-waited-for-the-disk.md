# A tail grew while its chunk waited for the disk

- **Found by** a model, from failures of `test_a_holder_that_restarts_late_in_a_chunk_stays_within_what_check_gave` on a saturated disk.
- **How it showed.** A holder with the 212 MiB that `check` gave was killed, and again when it started. With each data sync delayed by 300 ms and each other sync by 900 ms, both of that test's cases did so.
- **Cause.** A tail is pruned only once its chunk is written. `has_room` always let it grow to 512 ticks past the saved mark, and the mark does not wait for chunks.
  Memory also counted as short only beyond two chunks, which left next to nothing for the process itself.
- **Fix.** On a node that is short of memory, a copy neither computes nor fetches once it is half a chunk past a saved chunk that it has yet to write, even after the run's end.
  That write needs no other node, so this cannot deadlock. Memory is also short when tails come within 48 MiB of the node's share.
  Both cases now pass under those delays. With that holder's chunk write hung, or failing for lack of space, the run was saved to its end and the holder lived.
- **Test.** `test_a_small_holder_waits_for_a_chunk_that_is_slow_to_be_written`. Without the fix it failed in one of two runs: the run must outpace the delay.
- **Cost.** Saving waits for such a node's disk, and a paced run may replace the node as too slow. When it gets its module back, it copies tails and chunks whole, which is a known issue.
- **Still open.** Snapshots that wait for the disk hold nothing back.
  With delays of 700 ms and 2.1 s, one of the two cases still lost its holder at the `resume`. That is not traced: the holder had been replaced, and lacked a chunk.
  In that case `stop` also waited for minutes. A holder that catches up after the end queues a write of the outcome each time that it confirms more, ahead of its chunks. Neither has a test.
