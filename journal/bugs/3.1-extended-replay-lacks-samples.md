# An extended replay lacks samples, and gives other spikes

- **Found by** models, as testers `clients` and `operator`.
- **How it showed.** Replay a lock-step run of 1,000 ticks, extend both to 2,000: status 0, another digest.
- **Cause.** Only lock-step could end within a block. Any other run computed its last block whole, so it sealed ticks past its end as empty, which nobody had decided.
  The feeder did the same to saved ticks that a stopped or crashed source had not sealed.
- **Fix.** A new run that takes input has `exact_end`, and ends in a stub as lock-step does. The feeder closes only what the source has sealed, waits for a running source,
  and stops the replay itself if ticks stay open. Refusing to extend would have been simpler, but a right answer could be had.
- **What cannot be mended.** Older runs keep whole blocks, since their stored digests say so. An older replay that has closed a tick which its source has since filled is refused (`check_extensible`).
- **Tests.** `test_an_extended_replay_has_its_sources_samples`, `test_a_replay_of_a_crashed_run_takes_the_samples_that_come_once_that_is_resumed`, `test_an_older_replay_is_extended_only_if_...`. Three in four of the simulation's seeds with sensors have `exact_end`.
- **Cost.** A field in the setup. In such runs each module hashes each tick's output, and logs 8 bytes more for it. Not timed.
