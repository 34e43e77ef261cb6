# A new end for a live run fails a waiting command

- **Found by** a model, as tester `v-share`.
- **How it showed.** `resume --ticks` of a live run made a `run --wait` end with "another run is in progress".
- **Cause.** The resume stops the run and starts it again, and holds no nodes in between. A refusal does not lead back to the queue.
- **Open.** No fix has been tried.
- **Tests.** `sharing/new_end_for_a_live_run_fails_the_queue`, which is expected to fail.
