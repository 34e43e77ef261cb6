# Dropping one reader of an actuator silenced the others

- **Seen.** By reading, while `at()` and `now()` got streams of their own.
- **Cause.** A node keeps one subscription for each client and feed. A stream that was dropped cancelled it, and the others subscribed again only after 40 ms of silence.
- **Fix.** Only the last stream of a feed cancels.
- **Test.** `tests/unit/client/actuator_stream_test.cpp`.
