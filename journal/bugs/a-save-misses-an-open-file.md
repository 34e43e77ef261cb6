# `Model.save` misses a file that is open

- **Found by** a model, as tester `v-late`.
- **How it showed.** After a save to a `NamedTemporaryFile`, reading that gave nothing. A save to a redirected `/dev/stdout` lost all later output.
- **Cause.** The fix for failed saves renamed a new file over the path.
- **Fix.** The text is written in place, and truncated last. A failure puts the earlier text back. Lists and arrays are written aside before that, and renamed after it.
- **Test.** `model_save_misses_an_open_file`, `test_a_save_that_fails_puts_another_text_back` and `test_a_save_reaches_a_hard_link_and_leaves_nothing_of_a_longer_text`.
- **Cost.** A process that is killed within that write leaves a mix of both texts.
