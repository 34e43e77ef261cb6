# An extended replay lacked late markers of its source

- **Found by** a model, from one failure of `test_a_replay_of_a_crashed_run_takes_the_samples_that_come_once_that_is_resumed`.
- **How it showed.** The replay's list of inputs lacked two `late` rows that its source had. Late samples never act, so the record is not affected.
- **Cause.** A resumed replay was fed nothing for ticks that it had sealed. But a source can get a marker for a tick at any time after its seal.
- **Fix.** The feeder also offers the markers for sealed ticks. The log takes none twice.
- **Test.** `test_an_extended_replay_has_the_markers_that_came_for_its_sealed_ticks`.
- **Cost.** Each resume of a replay sends all earlier markers again.
