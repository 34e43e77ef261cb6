# A failed `Model.save` truncates the earlier file

- **Found by** a model, as tester `t-clients`.
- **How it showed.** A save that ran out of room left part of the new model in place of the earlier one.
- **Cause.** Lists and arrays were written aside and renamed, but the TOML file in place.
- **Fix.** Its earlier text is put back if the write fails, and no other file is replaced before that write.
- **Failed try.** Writing it aside and renaming it [missed open files](a-save-misses-an-open-file.md).
- **Test.** `test_a_save_that_fails_leaves_the_earlier_file`.
- **Cost.** The earlier file is read first.
