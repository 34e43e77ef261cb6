# `saved()` is behind what a reader has

- **Found by** a model, as tester `history`.
- **How it showed.** In a healthy run, up to 239 of 250 times.
- **Cause.** A follower commits before the leader does, and only the leader was asked.
- **Fix.** All members are asked.
- **Test.** `test_log_readers.py::test_the_saved_mark_is_never_behind_a_reader`.
- **Cost.** While a member is paused, `saved()` takes 0.1 s.
