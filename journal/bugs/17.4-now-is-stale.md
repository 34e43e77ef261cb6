# `now()` was stale in a run that was on time

- **Found by** a model, as tester `robots`.
- **How it showed.** A call a second after the last gave a value 200 ticks old. A stream for a later tick made the same connection's `now()` 25 to 60 ms old.
- **Cause.** A stream that had stopped for being full passed for a late run. A node keeps one place for all of a client's streams, and each subscribed from its own tick.
- **Fix.** A stream that was full is given time to catch up, or is replaced. The first try then waited out a stall of the nodes, so the old value is kept for that (`now_waits_for_a_stalled_run`). Each stream subscribes from the first tick that any wants.
- **Test.** The cases `now_is_stale_after_a_pause_between_calls` and `stream_for_later_makes_now_stale`, and `Steering.AStreamForLaterKeepsThePlaceOfTheOthers`.
- **Cost.** None measured.
