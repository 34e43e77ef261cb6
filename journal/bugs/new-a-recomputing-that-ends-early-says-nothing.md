# A recomputing that ends early says nothing, or the wrong thing

- **Found by** `test_a_chunk_that_is_damaged_in_every_copy_is_refused_by_its_ticks_and_recomputed`, once, at a load of 100.
- **How it showed.** `resume` said that it recomputes a module, reached 92%, and ended well without a word on the outcome.
- **Cause.** Only the first chunk was lacking. The holder had taken it before the work reached the last tick, so the work was called off. The command then left without waiting for its result,
  and that would have been `a node has module retina0 after all`, though the command had supplied it. On a quiet machine the work ends first.
- **Fix.** The command waits for work that it has called off, and says up to which tick it recomputed. Finishing the work was rejected: it is the whole run's length, for one chunk.
- **Test.** That test, unchanged. `test_a_recomputing_says_what_it_did_if_its_first_chunk_was_all_that_was_lacking` pauses the command at that point, and fails without the fix.
- **Cost.** None: the command already waited for that thread as it exited.
