# An orderly stop drops punctual samples for saved ticks

- **Found by** a model, as tester `clients`.
- **How it showed.** 8 to 24 frames, sent seconds ahead for ticks that were saved, were in no log.
- **Cause.** `Stop` was logged while saved ticks were still open, and the members then dropped what they held.
- **Fix.** Told to stop, the leader of a paced run saves no more, and logs `Stop` once every sensor is sealed up to the mark.
- **Test.** `test_a_stop_keeps_the_punctual_samples_of_saved_ticks`.
- **Cost.** A stop takes up to the lead and a deadline longer.
